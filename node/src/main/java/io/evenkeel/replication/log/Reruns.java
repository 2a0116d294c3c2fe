package io.evenkeel.replication.log;

import io.evenkeel.replication.Rerun;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.Listing;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a part's reruns, since each write is foreseen before it is decided. */
final class Reruns {
  private record Made(Listing from, WriteOp op) {
    boolean isFrom(Listing stored) {
      return from.seqNo() == stored.seqNo()
          && from.term() == stored.term()
          && from.version() == stored.version()
          && from.hasSource(stored.source());
    }
  }

  private final long routerNanos;
  private @Nullable IdentityHashMap<WriteOp, Made> bySent;

  Reruns(long routerNanos) {
    this.routerNanos = routerNanos;
  }

  /** As {@link Rerun#on}. */
  WriteOp on(@Nullable Listing stored, WriteOp sent) {
    if (stored == null || sent.rerun() == null) {
      return sent;
    }
    bySent = bySent == null ? new IdentityHashMap<>() : bySent;
    Made made = bySent.get(sent);
    if (made == null || !made.isFrom(stored)) {
      made = new Made(stored, Rerun.on(stored, sent, routerNanos));
      bySent.put(sent, made);
    }
    return made.op;
  }
}
