package io.hotshard.server.application;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;

/** Serves a jar's entry, which exists only in memory, through a URL. */
final class MemoryUrlHandler extends URLStreamHandler {
    private final byte[] content;

    private MemoryUrlHandler(byte[] content) {
        this.content = content;
    }

    static URL createUrl(String name, byte[] content) {
        try {
            return URL.of(new URI(ApplicationClassLoader.NAME, null, "/" + name, null), new MemoryUrlHandler(content));
        } catch (URISyntaxException | MalformedURLException e) {
            throw new IllegalArgumentException("name=" + name + " forms no URL", e);
        }
    }

    @Override
    protected URLConnection openConnection(URL url) {
        return new URLConnection(url) {
            @Override
            public void connect() {}

            @Override
            public InputStream getInputStream() {
                return new ByteArrayInputStream(content);
            }
        };
    }
}
