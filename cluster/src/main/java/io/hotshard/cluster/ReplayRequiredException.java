package io.hotshard.cluster;

/** An open replica has a damaged result file that its checkpoint does not list. Close it, and open it again. */
public final class ReplayRequiredException extends RuntimeException {
    ReplayRequiredException() {
        super("a result file is damaged, so the replica writes it again by replaying its log");
    }
}
