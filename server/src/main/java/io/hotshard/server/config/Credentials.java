package io.hotshard.server.config;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The secrets in node.json.
 *
 * @param applicationToken the first secret of the token "application"
 * @param adminToken the first secret of the token "admin"
 * @param nodeSecrets a node presents the first, and accepts all
 * @param nodeSecret the only secret in a node.json from before 0.4.0. It becomes the first of nodeSecrets, and
 *     is null after construction.
 */
public record Credentials(
        String applicationToken,
        String adminToken,
        List<String> nodeSecrets,
        @Nullable String nodeSecret) {
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final int SECRET_BYTES = 24;
    private static final int MIN_SECRET_LENGTH = 16;
    private static final int MAX_SECRET_LENGTH = 256;
    private static final SecureRandom RANDOM = new SecureRandom();

    public Credentials {
        nodeSecrets = Objects.requireNonNullElse(nodeSecrets, List.of());
        if (nodeSecret != null && nodeSecrets.contains(nodeSecret)) {
            // It would remain valid after its removal from the list.
            throw new ConfigurationException("nodeSecrets has the value of nodeSecret; delete the key nodeSecret");
        } else if (nodeSecret != null) {
            nodeSecrets =
                    Stream.concat(Stream.of(nodeSecret), nodeSecrets.stream()).toList();
        }
        nodeSecret = null;
        if (nodeSecrets.isEmpty()) {
            throw new ConfigurationException("give nodeSecrets with at least one secret");
        }
        long validCount = Stream.concat(Stream.of(applicationToken, adminToken), nodeSecrets.stream())
                .filter(secret ->
                        secret != null && secret.length() >= MIN_SECRET_LENGTH && secret.length() <= MAX_SECRET_LENGTH)
                .filter(secret -> secret.chars().noneMatch(Character::isISOControl))
                .distinct()
                .count();
        if (validCount != 2 + nodeSecrets.size()) {
            throw new ConfigurationException("applicationToken, adminToken and nodeSecrets must be different"
                    + " strings of " + MIN_SECRET_LENGTH + " to " + MAX_SECRET_LENGTH
                    + " characters, without a control character");
        }
    }

    public static Credentials generateCredentials() {
        return new Credentials(generateSecret(), generateSecret(), List.of(generateSecret()), null);
    }

    /** Returns the secret that this node presents. */
    public String getNodeSecret() {
        return nodeSecrets.getFirst();
    }

    public boolean isNodeSecret(String token) {
        return nodeSecrets.stream().anyMatch(secret -> equalsInConstantTime(token, secret));
    }

    /** Returns the token with which a node that presents secret forwards HTTP calls. No command revokes it. */
    public String deriveForwardingToken(String secret) {
        return computeCode(secret, ("forwarding " + applicationToken).getBytes(StandardCharsets.UTF_8));
    }

    /** Does the same for its other requests to its peers, which need the scope admin. */
    public String derivePeerToken(String secret) {
        return computeCode(secret, ("peer " + adminToken).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns a key that can be guessed only together with the random adminToken, even if an operator has chosen secret. */
    public String deriveProofKey(String secret) {
        return computeCode(secret, ("proof " + adminToken).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns whether secret has the length and the digits of {@link #generateSecret}. */
    public static boolean hasGeneratedFormat(String secret) {
        return secret.length() == 2 * SECRET_BYTES && secret.chars().allMatch(HexFormat::isHexDigit);
    }

    /** Returns a message authentication code in hexadecimal digits. */
    public static String computeCode(String secret, byte[] message) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
            return HexFormat.of().formatHex(mac.doFinal(message));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
        }
    }

    @Override
    public String toString() {
        return "Credentials[redacted]";
    }

    public static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static boolean equalsInConstantTime(String token, String secret) {
        return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), secret.getBytes(StandardCharsets.UTF_8));
    }
}
