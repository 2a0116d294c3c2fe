package io.evenkeel.coordinator;

import io.evenkeel.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Raft message on our wire. One that is addressed to another store is dropped. */
record RaftPacket(RaftMember from, RaftMember to, int term, Body body) implements Message {
  @Override
  public boolean bulky() {
    return body instanceof Install install && install.checkpoint() != null;
  }

  /** MicroRaft's numbers for matching a reply to a read and to a request. */
  record Sequence(long query, long flow) {}

  sealed interface Body {}

  record Append(Position previous, long commitIndex, List<Stored.Entry> entries, Sequence sequence)
      implements Body {}

  record Appended(long lastIndex, Sequence sequence) implements Body {}

  record AppendRefused(long expectedIndex, Sequence sequence) implements Body {}

  /** Offers a snapshot, or with a checkpoint, sends it. */
  record Install(
      boolean fromLeader,
      Position position,
      Roster roster,
      List<RaftMember> holders,
      Stored.@Nullable Checkpoint checkpoint,
      Sequence sequence)
      implements Body {}

  record WantSnapshot(long index, Sequence sequence) implements Body {}

  /** A request for a vote, or with {@code trial} for a pre-vote. */
  record Candidacy(boolean trial, Position last, boolean sticky) implements Body {}

  record Ballot(boolean trial, boolean granted) implements Body {}
}
