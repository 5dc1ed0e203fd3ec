package io.hotshard.server.admin;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import javax.net.ssl.SSLSocketFactory;

/**
 * Makes an HttpsURLConnection to an IP address verify the certificate against hostName instead of that address. It only
 * adds TLS to the plain sockets that the connection has connected.
 */
final class NamedHostSocketFactory extends SSLSocketFactory {
    private final SSLSocketFactory delegate;
    private final String hostName;

    NamedHostSocketFactory(SSLSocketFactory delegate, String hostName) {
        this.delegate = delegate;
        this.hostName = hostName;
    }

    @Override
    public Socket createSocket() {
        return new Socket(Proxy.NO_PROXY);
    }

    @Override
    public Socket createSocket(Socket socket, String address, int port, boolean autoClose) throws IOException {
        return delegate.createSocket(socket, hostName, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        throw createUnsupportedException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) throws IOException {
        throw createUnsupportedException();
    }

    @Override
    public Socket createSocket(InetAddress address, int port) throws IOException {
        throw createUnsupportedException();
    }

    @Override
    public Socket createSocket(InetAddress address, int port, InetAddress localAddress, int localPort)
            throws IOException {
        throw createUnsupportedException();
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return delegate.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return delegate.getSupportedCipherSuites();
    }

    private SocketException createUnsupportedException() {
        return new SocketException("the factory for hostName=" + hostName + " needs a connected socket");
    }
}
