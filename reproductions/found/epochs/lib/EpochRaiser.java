import io.hotshard.api.*;
import io.hotshard.client.*;
import java.nio.file.Path;

/** Calls hotshardRaiseIdEpoch with the token of each cluster file, and prints the outcome. */
public final class EpochRaiser {
    public static void main(String[] paths) throws Exception {
        for (String path : paths) {
            try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(path)))) {
                System.out.println(path + " " + client.call(SystemFunctions.RAISE_ID_EPOCH, new SystemFunctions.SourceId(1, 5L << 53)));
            } catch (HotshardException e) {
                System.out.println(path + " " + e.getErrorCode());
            }
        }
    }
}
