package io.hotshard.server.net;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of the input that a group of connections has received and not yet begun to serve. Above the limit, it
 * closes the connections that have held input for the longest time, so that those cannot exclude a new one. Thread-safe.
 */
public final class InputLimit {
    /** The connection limit bounds the sum of such input, so a probe passes while others exceed the limit. */
    private static final int MAX_UNCHARGED_BYTES = 2048;
    /** Exceeds the charge of an ordinary request head or TLS handshake. Larger holders close first. */
    private static final int MAX_SMALL_CHARGE_BYTES = 32 * 1024;

    private final LongSupplier limitBytes;

    // Oldest first.
    private final SequencedSet<Account> smallAccounts = new LinkedHashSet<>();
    private final SequencedSet<Account> largeAccounts = new LinkedHashSet<>();

    private long usedBytes;

    /** The input that one handler of a channel holds. Only the channel's event loop may use it. */
    public final class Account {
        private final Channel channel;
        private long reportedBytes;
        /** Guarded by the limit. It is 0 after an eviction, whereas reportedBytes remains. */
        private long chargedBytes;

        private Account(Channel channel) {
            this.channel = channel;
        }

        /** Can close this channel or others. The owner must set 0 when the channel closes. */
        public void setHeldBytes(long heldBytes) {
            long newBytes = heldBytes > MAX_UNCHARGED_BYTES ? heldBytes : 0;
            if (newBytes != reportedBytes) {
                reportedBytes = newBytes;
                replaceCharge(this, newBytes).forEach(ChannelCloser::abortChannel);
            }
        }
    }

    public InputLimit(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    public Account openAccount(Channel channel) {
        return new Account(channel);
    }

    /** Returns the channels that must close. */
    private synchronized List<Channel> replaceCharge(Account account, long newBytes) {
        setCharge(account, newBytes);
        List<Channel> evictedChannels = new ArrayList<>();
        while (usedBytes > limitBytes.getAsLong()) {
            Account oldest = (largeAccounts.isEmpty() ? smallAccounts : largeAccounts).getFirst();
            setCharge(oldest, 0);
            evictedChannels.add(oldest.channel);
        }
        return evictedChannels;
    }

    private void setCharge(Account account, long newBytes) {
        usedBytes += newBytes - account.chargedBytes;
        account.chargedBytes = newBytes;
        boolean isLarge = newBytes > MAX_SMALL_CHARGE_BYTES;
        (isLarge ? smallAccounts : largeAccounts).remove(account);
        if (newBytes == 0) {
            smallAccounts.remove(account);
        } else {
            (isLarge ? largeAccounts : smallAccounts).add(account);
        }
    }
}
