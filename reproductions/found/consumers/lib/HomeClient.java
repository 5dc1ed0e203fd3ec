import app.HomeApplication;
import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.protocol.json.RecordJson;
import java.nio.file.Path;
import java.util.*;

/** Reads lines of "call|cancel FUNCTION REQUEST_ID JSON", and prints the count or the error code of each. */
public final class HomeClient {
    @SuppressWarnings({"unchecked", "rawtypes"})
    public static void main(String[] arguments) throws Exception {
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
                String[] parts = input.nextLine().split(" ", 4);
                TransactionFunction function = HomeApplication.FUNCTIONS.stream()
                        .filter(candidate -> candidate.getName().equals(parts[1]))
                        .findAny()
                        .orElseThrow();
                UUID uuid = UUID.fromString(parts[2]);
                RequestId requestId = new RequestId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
                Record request = RecordJson.parseRecord(function.getArgumentType(), parts[3].getBytes());
                try {
                    Optional<Result> result = parts[0].equals("call")
                            ? Optional.of(client.call(function, request, requestId))
                            : client.cancelRequest(function, request, requestId);
                    System.out.println(
                            result.isEmpty() ? "REQUEST_CANCELLED" : ((HomeApplication.Count) result.get().getValue()).count());
                } catch (HotshardException e) {
                    System.out.println(e.getErrorCode());
                }
            }
        }
    }
}
