package io.hotshard.engine;

import io.hotshard.engine.batch.ShardLineage;
import io.hotshard.engine.execution.Executor;
import io.hotshard.engine.link.LineageMessage;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.link.LinkUser;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.engine.move.MoveManager;
import io.hotshard.engine.move.MoveMessage;

/** Shares a leader's links between loans and range moves. */
record LinkDispatcher(LoanManager loans, MoveManager moves, Executor executor, ShardLineage lineage)
        implements LinkUser {
    @Override
    public long prefetchMessage(ShardLink link, LinkMessage message) {
        return message instanceof LoanMessage loanMessage ? loans.prefetchMessage(link, loanMessage) : 0;
    }

    @Override
    public boolean tryHandleMessage(ShardLink link, LinkMessage message, long nowNs) {
        if (message instanceof LoanMessage loanMessage) {
            return loans.tryHandleMessage(link, loanMessage);
        }
        if (message instanceof LineageMessage lineageMessage) {
            // Between diverged shards, this blocks the stream until a deploy has compared their schemas.
            return lineage.tryMergePeerLineage(lineageMessage.lineage());
        }
        executor.flushWrites();
        moves.handleMessage(link, (MoveMessage) message, nowNs);
        return true;
    }

    @Override
    public void rebuildStream(ShardLink link) {
        loans.rebuildStream(link);
        moves.rebuildStream(link);
    }

    @Override
    public LinkWait getWait(ShardLink link) {
        return loans.getWait(link).combineWith(moves.getWait(link));
    }
}
