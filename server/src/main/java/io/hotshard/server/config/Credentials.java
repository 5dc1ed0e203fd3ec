package io.hotshard.server.config;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.stream.Stream;

/** The three secrets of a cluster. Each grants one role, and the admin token also calls functions. */
public record Credentials(String applicationToken, String adminToken, String nodeSecret) {
    private static final int SECRET_BYTES = 24;
    private static final int MIN_SECRET_LENGTH = 16;
    private static final int MAX_SECRET_LENGTH = 256;
    private static final SecureRandom RANDOM = new SecureRandom();

    public Credentials {
        long validCount = Stream.of(applicationToken, adminToken, nodeSecret)
                .filter(secret ->
                        secret != null && secret.length() >= MIN_SECRET_LENGTH && secret.length() <= MAX_SECRET_LENGTH)
                .filter(secret -> secret.chars().noneMatch(Character::isISOControl))
                .distinct()
                .count();
        if (validCount != 3) {
            throw new ConfigurationException("applicationToken, adminToken and nodeSecret must be three different"
                    + " strings of " + MIN_SECRET_LENGTH + " to " + MAX_SECRET_LENGTH
                    + " characters, without a control character");
        }
    }

    public static Credentials generateCredentials() {
        return new Credentials(generateSecret(), generateSecret(), generateSecret());
    }

    public boolean isApplicationToken(String token) {
        return equalsInConstantTime(token, applicationToken);
    }

    public boolean isAdminToken(String token) {
        return equalsInConstantTime(token, adminToken);
    }

    public boolean isNodeSecret(String token) {
        return equalsInConstantTime(token, nodeSecret);
    }

    @Override
    public String toString() {
        return "Credentials[redacted]";
    }

    private static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static boolean equalsInConstantTime(String token, String secret) {
        return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), secret.getBytes(StandardCharsets.UTF_8));
    }
}
