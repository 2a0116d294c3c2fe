package io.evenkeel.coordinator;

import io.evenkeel.map.MapState;
import io.microraft.model.impl.log.DefaultSnapshotChunkOrBuilder;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import org.jspecify.annotations.Nullable;

/** The records of a coordinator's store. Replaying them in order gives its Raft state. */
sealed interface Stored {
  /** The first record: whose store this is, and the roster that the log starts from. */
  record Identity(String clusterId, RaftMember self, Roster founders) implements Stored {}

  record Vote(int term, @Nullable RaftMember candidate) implements Stored {}

  record Entry(long index, int term, Operation operation) implements Stored, LogEntry {
    static Entry of(LogEntry entry) {
      return new Entry(entry.getIndex(), entry.getTerm(), Operation.of(entry.getOperation()));
    }

    @Override
    public long getIndex() {
      return index;
    }

    @Override
    public int getTerm() {
      return term;
    }

    @Override
    public Object getOperation() {
      return operation;
    }
  }

  /** Drops the entries from this index on. */
  record Truncation(long index) implements Stored {}

  /** The state after a committed entry. To MicroRaft it is a snapshot of one chunk. */
  record Checkpoint(Position position, Roster roster, MapState.Snapshot state) implements Stored {
    static Checkpoint of(SnapshotChunk chunk) {
      return new Checkpoint(
          new Position(chunk.getTerm(), chunk.getIndex()),
          Roster.of(chunk.getGroupMembersView()),
          (MapState.Snapshot) chunk.getOperation());
    }

    SnapshotChunk chunk() {
      return new DefaultSnapshotChunkOrBuilder()
          .setIndex(position.index())
          .setTerm(position.term())
          .setOperation(state)
          .setSnapshotChunkIndex(0)
          .setSnapshotChunkCount(1)
          .setGroupMembersView(roster)
          .build();
    }
  }
}
