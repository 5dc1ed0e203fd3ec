package io.hotshard.server.config;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, which signs one server certificate for each node. */
final class CertificateAuthority {
    /** A certificate and its private key, in PEM form. */
    record PemIdentity(String certificate, String privateKey) {}

    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

    private final SecureRandom random = new SecureRandom();
    private final X500Name name;
    private final KeyPair keyPair;
    private final PemIdentity identity;
    private final Instant issueTime;

    CertificateAuthority(UUID clusterId) throws IOException, GeneralSecurityException {
        this(new X500Name("CN=Hotshard " + clusterId), generateKeyPair(), Instant.now());
    }

    private CertificateAuthority(X500Name name, KeyPair keyPair, Instant issueTime)
            throws IOException, GeneralSecurityException {
        this.name = name;
        this.keyPair = keyPair;
        this.issueTime = issueTime;
        X509v3CertificateBuilder certificate = startCertificate(name, keyPair.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        identity = signCertificate(certificate, keyPair);
    }

    private CertificateAuthority(PemIdentity identity) throws IOException, GeneralSecurityException {
        this.identity = identity;
        issueTime = Instant.now();
        X509CertificateHolder certificate = parsePem(identity.certificate(), X509CertificateHolder.class);
        name = certificate.getSubject();
        JcaPEMKeyConverter converter =
                new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
        keyPair = new KeyPair(
                converter.getPublicKey(certificate.getSubjectPublicKeyInfo()),
                converter.getPrivateKey(parsePem(identity.privateKey(), PrivateKeyInfo.class)));
        PemIdentity probe = signCertificate(startCertificate(name, keyPair.getPublic()), keyPair);
        parseCertificate(probe.certificate()).verify(keyPair.getPublic());
    }

    /** Loads the authority of a directory that 'init' created, and checks that its key matches its certificate. */
    static CertificateAuthority loadAuthority(Path directory) {
        try {
            return new CertificateAuthority(new PemIdentity(
                    Files.readString(directory.resolve(ClusterInitializer.CA_CERTIFICATE_NAME)),
                    Files.readString(directory.resolve(ClusterInitializer.CA_KEY_NAME))));
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException(
                    "issuing a certificate needs the cluster's ca.crt and ca.key in " + directory + "; restore them ("
                            + e + ")",
                    e);
        }
    }

    /** Returns this authority with a validity from newIssueTime. Both trust each other's certificates. */
    CertificateAuthority renewAuthority(Instant newIssueTime) throws IOException, GeneralSecurityException {
        return new CertificateAuthority(name, keyPair, newIssueTime);
    }

    /** Returns the PEM certificates of bundle, with this authority's in place of the one that has its key. */
    String replaceInBundle(String bundle) throws IOException, GeneralSecurityException {
        StringBuilder result = new StringBuilder();
        for (Certificate certificate : parseCertificates(bundle)) {
            boolean hasOwnKey = certificate.getPublicKey().equals(keyPair.getPublic());
            result.append(hasOwnKey ? identity.certificate() : formatPem(certificate));
        }
        if (result.indexOf(identity.certificate()) < 0) {
            throw new GeneralSecurityException("a cluster file's caCertificate is not the authority of ca.crt");
        }
        return result.toString();
    }

    /** Returns the first certificate of pem. */
    static X509Certificate parseCertificate(String pem) throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(openText(pem));
    }

    private static Collection<? extends Certificate> parseCertificates(String pem) throws CertificateException {
        return CertificateFactory.getInstance("X.509").generateCertificates(openText(pem));
    }

    private static InputStream openText(String pem) {
        return new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII));
    }

    PemIdentity getIdentity() {
        return identity;
    }

    /** Issues a certificate for host and for the loopback address on which the node warms up. */
    PemIdentity issueCertificate(int nodeId, String host) throws IOException, GeneralSecurityException {
        GeneralName[] hosts = Stream.of(host, ScratchAddresses.HOST)
                .distinct()
                .map(CertificateAuthority::createHostName)
                .toArray(GeneralName[]::new);
        KeyPair nodeKeyPair = generateKeyPair();
        X509v3CertificateBuilder certificate = startCertificate(
                        new X500Name("CN=node-" + nodeId), nodeKeyPair.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts));
        return signCertificate(certificate, nodeKeyPair);
    }

    /** Clients compare a name without the dot that can end it. */
    private static GeneralName createHostName(String host) {
        boolean ipAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(ipAddress ? GeneralName.iPAddress : GeneralName.dNSName, host.replaceFirst("\\.$", ""));
    }

    private X509v3CertificateBuilder startCertificate(X500Name subject, PublicKey publicKey)
            throws IOException, GeneralSecurityException {
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        name,
                        new BigInteger(127, random),
                        Date.from(issueTime.minus(MAX_CLOCK_SKEW)),
                        Date.from(issueTime.plus(VALIDITY)),
                        subject,
                        publicKey)
                .addExtension(Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(publicKey))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(keyPair.getPublic()));
    }

    private PemIdentity signCertificate(X509v3CertificateBuilder certificate, KeyPair subjectKeyPair)
            throws IOException, GeneralSecurityException {
        try {
            return new PemIdentity(
                    formatPem(certificate.build(
                            new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()))),
                    formatPem(new JcaPKCS8Generator(subjectKeyPair.getPrivate(), null)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static <T> T parsePem(String text, Class<T> type) throws IOException, GeneralSecurityException {
        try (PEMParser parser = new PEMParser(new StringReader(text))) {
            Object value = parser.readObject();
            if (!type.isInstance(value)) {
                throw new GeneralSecurityException("the PEM text holds no " + type.getSimpleName());
            }
            return type.cast(value);
        }
    }

    private static String formatPem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
