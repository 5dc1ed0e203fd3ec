package io.hotshard.cli;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "reset-expiry-floor",
        description = "Resumes writes on shards whose expiry floor an earlier release left in the future.")
final class ResetExpiryFloorCommand extends ClusterCommand {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @Option(
            names = "--clocks-are-correct",
            description = "Confirms the nodes' present time. Without this, nothing changes.")
    private boolean areClocksCorrect;

    @Override
    public Integer call() throws IOException, InterruptedException {
        resetFloors(new AdminClient(readClusterFile()), MAX_ATTEMPT_COUNT);
        return SUCCESS;
    }

    /** Leadership can move during a survey or a reset. The next attempt then checks the new leader's clock. */
    private void resetFloors(AdminClient admin, int attemptCount) throws IOException, InterruptedException {
        ClusterSurvey survey = admin.surveyCluster();
        if (survey.status().shards().isEmpty()) {
            throw new IOException("no node gave its status; see 'hotshard status'");
        }
        List<Integer> leaderlessShardIds = listLeaderlessShardIds(survey);
        if (!leaderlessShardIds.isEmpty() && attemptCount > 1) {
            Thread.sleep(RETRY_DELAY);
            resetFloors(admin, attemptCount - 1);
            return;
        }
        List<ShardStatus> leaders = survey.reportsByNodeId().values().stream()
                .flatMap(report -> report.shards().stream())
                .filter(replica -> replica.engine().futureFloorMs() != 0)
                .sorted(Comparator.comparingInt(ShardStatus::shardId))
                .toList();
        for (ShardStatus leader : leaders) {
            checkClock(leader);
        }
        if (leaders.isEmpty()) {
            getOutput().println("No serving shard has an expiry floor in the future.");
        } else if (!areClocksCorrect) {
            throw new IOException("nothing has changed. After a reset, a request ID with a timestamp between those"
                    + " times can execute a second time. Check the clocks, and confirm with --clocks-are-correct");
        }
        for (ShardStatus leader : leaders) {
            try {
                admin.resetExpiryFloor(leader.nodeId(), leader.shardId());
            } catch (IOException e) {
                if (attemptCount == 1) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY);
                resetFloors(admin, attemptCount - 1);
                return;
            }
            getOutput().println("Shard " + leader.shardId() + " is reset, and accepts writes in 60 s.");
        }
        if (!leaderlessShardIds.isEmpty()) {
            throw new IOException(
                    "shards " + leaderlessShardIds + " have no leader; repeat the command once they serve");
        }
    }

    private void checkClock(ShardStatus leader) throws IOException {
        long clockMs = leader.progress().wallTimeMs();
        getOutput()
                .println("Shard " + leader.shardId() + " has its expiry floor at "
                        + Instant.ofEpochMilli(leader.engine().futureFloorMs()) + ", and its leader's clock reads "
                        + Instant.ofEpochMilli(clockMs) + ".");
        if (Math.abs(clockMs - System.currentTimeMillis()) > ShardMetadata.MAX_ID_LEAD_MS) {
            throw new IOException("nothing has changed, because this machine's clock reads " + Instant.now()
                    + "; correct the wrong clocks first");
        }
    }

    private static List<Integer> listLeaderlessShardIds(ClusterSurvey survey) {
        return survey.status().shards().stream()
                .filter(shard ->
                        shard.leaderNodeId() == null && !shard.replicas().isEmpty())
                .map(ShardSummary::shardId)
                .toList();
    }
}
