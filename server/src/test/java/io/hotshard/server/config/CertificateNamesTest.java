package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class CertificateNamesTest {
    @Test
    void omitsTrailingDotOfHostName() throws IOException, GeneralSecurityException {
        String pem = new CertificateAuthority(UUID.randomUUID())
                .issueCertificate(0, "db.example.")
                .certificate();

        Certificate certificate = CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)));

        assertEquals(
                "db.example",
                ((X509Certificate) certificate)
                        .getSubjectAlternativeNames()
                        .iterator()
                        .next()
                        .get(1));
    }

    @Test
    void refusesAddressThatIsOneNumber() {
        assertThrows(ConfigurationException.class, () -> NodeAddress.parseAddress("2130706433:7400"));
    }
}
