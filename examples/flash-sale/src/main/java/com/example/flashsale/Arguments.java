package com.example.flashsale;

import io.hotshard.api.InvalidArgumentException;

final class Arguments {
    private Arguments() {}

    static void requirePositive(String name, int value) {
        if (value <= 0) {
            throw new InvalidArgumentException(name + "=" + value + " is not positive");
        }
    }
}
