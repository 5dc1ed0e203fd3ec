CREATE TABLE IF NOT EXISTS orders (
  event_id bigint,
  -- HTTP calls and import take this ID as lpad(to_hex(order_id), 16, '0').
  order_id bigint,
  -- A RESET names its rows by this hash.
  partition_hash bigint NOT NULL,
  owner_fan_id bigint NOT NULL,
  total_cents bigint NOT NULL,
  refunded boolean NOT NULL,
  PRIMARY KEY (event_id, order_id)
);

-- One row for every order that the first start or the feed has found. No row is deleted, so no order is confirmed twice.
CREATE TABLE IF NOT EXISTS confirmations (
  event_id bigint,
  order_id bigint,
  fan_id bigint NOT NULL,
  total_cents bigint NOT NULL,
  is_due boolean NOT NULL,
  PRIMARY KEY (event_id, order_id)
);
CREATE INDEX IF NOT EXISTS due_confirmations ON confirmations (event_id, order_id) WHERE is_due;

CREATE TABLE IF NOT EXISTS feed_state (cursor text, has_earlier_orders boolean NOT NULL);
INSERT INTO feed_state SELECT NULL, false WHERE NOT EXISTS (SELECT FROM feed_state);
