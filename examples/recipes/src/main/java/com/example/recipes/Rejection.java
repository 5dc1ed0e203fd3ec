package com.example.recipes;

/** Stored results refer to the ordinals, so append new constants. */
public enum Rejection {
    ALREADY_EXISTS,
    NOT_FOUND,
    SOLD_OUT,
    EMAIL_TAKEN,
    ALREADY_SCANNED,
    INVALID_CODE,
    LIMIT_EXCEEDED,
    NOT_ADMITTED
}
