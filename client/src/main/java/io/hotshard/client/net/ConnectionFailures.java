package io.hotshard.client.net;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.SignatureException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import javax.net.ssl.SSLException;

/** Explains why a connection failed. */
public final class ConnectionFailures {
    private ConnectionFailures() {}

    /** A TLS failure has its reason only in the root cause. */
    public static String describeFailure(Throwable failure) {
        if (failure.getCause() != null) {
            return describeFailure(failure.getCause());
        }
        if (isPlaintextResponse(failure)) {
            return "TLS failed: the node does not use TLS";
        }
        String detail = failure.getClass().getSimpleName() + ": " + failure.getMessage();
        if (failure instanceof CertificateExpiredException || failure instanceof CertificateNotYetValidException) {
            return "TLS failed: a certificate has expired or is not yet valid; check the clocks (" + detail + ")";
        }
        if (failure instanceof CertPathBuilderException
                || failure instanceof CertPathValidatorException
                || failure instanceof SignatureException) {
            return "TLS failed: caCertificate did not issue the node's certificate (" + detail + ")";
        }
        return failure instanceof CertificateException ? "TLS failed: " + failure.getMessage() : detail;
    }

    /** Unlike Netty, the JDK has no exception type for it. */
    private static boolean isPlaintextResponse(Throwable failure) {
        return failure instanceof NotSslRecordException
                || (failure instanceof SSLException
                        && String.valueOf(failure.getMessage()).contains("unrecognized SSL message"));
    }
}
