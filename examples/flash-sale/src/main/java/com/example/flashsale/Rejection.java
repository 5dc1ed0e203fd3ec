package com.example.flashsale;

/** Stored results refer to ordinals, so add new constants at the end. */
public enum Rejection {
    ITEM_EXISTS,
    ITEM_NOT_FOUND,
    SOLD_OUT,
    RESERVATION_NOT_FOUND,
    INSUFFICIENT_CREDIT
}
