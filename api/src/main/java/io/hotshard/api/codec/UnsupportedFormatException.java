package io.hotshard.api.codec;

/**
 * Data has a format version that this build does not read. In a frame, that is malformed input. In a file whose
 * checksum matches, it is not damage: the node stops, and leaves the file as it is.
 */
public final class UnsupportedFormatException extends MalformedDataException {
    private UnsupportedFormatException(String message) {
        super(message);
    }

    /** Throws unless version is from minVersion through maxVersion. dataName is a file name or a kind of record. */
    public static void checkVersion(String dataName, long version, int minVersion, int maxVersion) {
        if (version < minVersion || version > maxVersion) {
            String supportedVersions =
                    minVersion == maxVersion ? "version " + maxVersion : "versions " + minVersion + " to " + maxVersion;
            throw new UnsupportedFormatException(dataName + " has format version=" + version + ", but this build reads "
                    + supportedVersions + "; run the release that wrote it");
        }
    }
}
