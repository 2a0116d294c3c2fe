package io.evenkeel.coordinator;

import io.evenkeel.coordinator.RecordFile.Encoded;
import io.evenkeel.coordinator.Stored.Checkpoint;
import io.evenkeel.coordinator.Stored.Entry;
import io.evenkeel.coordinator.Stored.Identity;
import io.evenkeel.coordinator.Stored.Vote;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.microraft.model.impl.log.DefaultSnapshotEntryOrBuilder;
import io.microraft.model.impl.persistence.DefaultRaftEndpointPersistentStateOrBuilder;
import io.microraft.model.impl.persistence.DefaultRaftTermPersistentStateOrBuilder;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One member's Raft state, on disk and mirrored in memory. Each checkpoint rewrites the file. */
final class LogStore implements RaftStore {
  /** An entry, and its size in the file. */
  private record Sized(LogEntry entry, long bytes) {}

  private final RecordFile file;
  private final Identity identity;
  private Vote vote = new Vote(0, null);
  private @Nullable Checkpoint checkpoint;

  // Invariant: consecutive, starting right after the checkpoint, and of the same history as it.
  private final List<Sized> entries = new ArrayList<>();

  private Survey.Origin origin = new Survey.Origin(0, false);

  private LogStore(RecordFile file, Identity identity) {
    this.file = file;
    this.identity = identity;
  }

  /** The store in the file, or null if there is none. It takes writes after a {@link #rewrite}. */
  static @Nullable LogStore open(RecordFile file, String clusterId, int index) {
    List<Encoded> records = file.read();
    if (records.isEmpty()) {
      return null;
    }
    var identity = (Identity) records.getFirst().decode();
    if (!identity.clusterId().equals(clusterId) || identity.self().index() != index) {
      throw new IllegalStateException(
          "%s belongs to %s of cluster %s, not to %s of cluster %s."
              .formatted(
                  file,
                  RaftMember.name(identity.self().index()),
                  identity.clusterId(),
                  RaftMember.name(index),
                  clusterId));
    }
    var store = new LogStore(file, identity);
    records.forEach(store::load);
    return store;
  }

  private void load(Encoded encoded) {
    Stored record = encoded.decode();
    if (encoded.bytes() >= LargeBatch.LEAST_BYTES
        && record instanceof Entry(long index, int term, Operation.Batch _)) {
      entries.add(new Sized(new LargeBatch(index, term, encoded, Set.of()), encoded.bytes()));
    } else {
      replay(record, encoded.bytes());
    }
  }

  /** Leaves out of a newly opened store's {@link LargeBatch}es what has no effect on the map. */
  void dropFutileOrders(int groupSize) {
    if (entries.stream().anyMatch(each -> each.entry() instanceof LargeBatch)) {
      var _ =
          replayAll(
              groupSize,
              (outcomes, at) -> {
                if (entries.get(at) instanceof Sized(LargeBatch batch, long bytes)) {
                  entries.set(at, new Sized(batch.withoutFutileOrders(outcomes), bytes));
                }
              });
    }
  }

  /** Replaces whatever the disk holds, in one step. */
  static LogStore create(RecordFile file, Identity identity, List<Stored> records) {
    var store = new LogStore(file, identity);
    records.forEach(record -> store.replay(record, Encoded.of(record).bytes()));
    store.rewrite();
    return store;
  }

  private void replay(Stored record, long bytes) {
    switch (record) {
      case Identity _ -> {}
      case Vote next -> vote = next;
      case Entry entry -> entries.add(new Sized(entry, bytes));
      case Stored.Truncation(long index) ->
          entries.removeIf(each -> each.entry().getIndex() >= index);
      case Checkpoint next -> cutAt(next);
    }
  }

  private void cutAt(Checkpoint next) {
    Position end = next.position();
    boolean sameHistory = termAt(end.index()) == end.term();
    entries.removeIf(each -> !sameHistory || each.entry().getIndex() <= end.index());
    checkpoint = next;
  }

  /** The bytes of the entries that a checkpoint at that index would replace. */
  long bytesUpTo(long index) {
    return entries.stream()
        .filter(each -> each.entry().getIndex() <= index)
        .mapToLong(Sized::bytes)
        .sum();
  }

  /** Whether the file may differ from the memory, which holds all that was ever acknowledged. */
  boolean needsRewrite() {
    return file.isSuspect();
  }

  void rewrite() {
    var records = new ArrayList<Stored>(List.of(identity, vote));
    if (checkpoint != null) {
      records.add(checkpoint);
    }
    file.replace(
        Stream.concat(records.stream(), entries.stream().map(each -> Entry.of(each.entry()))));
  }

  private void write(List<? extends Stored> records) {
    if (file.isOutdated() && !file.isSuspect()) {
      rewrite();
    }
    List<Encoded> encoded = file.append(records);
    for (int i = 0; i < records.size(); i++) {
      replay(records.get(i), encoded.get(i).bytes());
    }
  }

  RaftMember self() {
    return identity.self();
  }

  Roster founders() {
    return identity.founders();
  }

  int term() {
    return vote.term();
  }

  /** Moves to a later term, in which this member has surely not voted. */
  void enterTerm(int term) {
    write(List.of(new Vote(term, null)));
    flush();
  }

  /** Votes for nobody else up to that term, in which this member may have voted and forgotten. */
  void abstainIn(int term) {
    if (term >= term()) {
      write(List.of(new Vote(term, self())));
      flush();
    }
  }

  Position last() {
    if (!entries.isEmpty()) {
      LogEntry last = entries.getLast().entry();
      return new Position(last.getTerm(), last.getIndex());
    }
    return checkpoint == null ? Position.START : checkpoint.position();
  }

  /** The term of the entry at that index, or -1 if the store no longer or does not yet tell. */
  int termAt(long index) {
    long offset = index - (last().index() - entries.size()) - 1;
    if (offset >= 0 && offset < entries.size()) {
      return entries.get((int) offset).entry().getTerm();
    }
    boolean atCheckpoint = checkpoint != null && checkpoint.position().index() == index;
    return checkpoint != null && atCheckpoint ? checkpoint.position().term() : -1;
  }

  /** The newest roster in the log, committed or not. */
  Roster roster() {
    return rosters().getLast();
  }

  private List<Roster> rosters() {
    var rosters = new ArrayList<>(List.of(checkpoint == null ? founders() : checkpoint.roster()));
    for (Sized each : entries) {
      if (each.entry() instanceof Entry(long index, int _, Operation.Enrol change)) {
        rosters.add(change.roster(index));
      }
    }
    return rosters;
  }

  Survey.Origin origin(int groupSize) {
    if (!origin.laidOut()) {
      ClusterMap map = replayAll(groupSize).map();
      origin = new Survey.Origin(map.lineage().founding(), map.laidOut());
    }
    return origin;
  }

  /** The state that the whole log gives, as if all of it were committed. */
  MapState.Snapshot replayAll(int groupSize) {
    return replayAll(groupSize, (_, _) -> {});
  }

  /** Gives each batch's outcomes to {@code observer}, with its place among the entries. */
  private MapState.Snapshot replayAll(int groupSize, ObjIntConsumer<List<Outcome>> observer) {
    var state =
        new MapState(groupSize, checkpoint == null ? MapState.Snapshot.EMPTY : checkpoint.state());
    for (int at = 0; at < entries.size(); at++) {
      switch ((Operation) entries.get(at).entry().getOperation()) {
        case Operation.Batch batch -> observer.accept(state.apply(batch.commands()).outcomes(), at);
        case Operation.Inherit inherit -> state = new MapState(groupSize, inherit.state());
        case Operation.Enrol _ -> {}
      }
    }
    return state.snapshot();
  }

  RestoredRaftState restored() {
    boolean voting = rosters().stream().anyMatch(roster -> roster.voters().contains(self()));
    return new RestoredRaftState(
        new DefaultRaftEndpointPersistentStateOrBuilder()
            .setLocalEndpoint(self())
            .setVoting(voting)
            .build(),
        founders(),
        new DefaultRaftTermPersistentStateOrBuilder()
            .setTerm(vote.term())
            .setVotedFor(vote.candidate())
            .build(),
        checkpoint == null ? null : snapshotOf(checkpoint),
        entries.stream().map(Sized::entry).toList());
  }

  private static SnapshotEntry snapshotOf(Checkpoint checkpoint) {
    return new DefaultSnapshotEntryOrBuilder()
        .setIndex(checkpoint.position().index())
        .setTerm(checkpoint.position().term())
        .setSnapshotChunks(List.of(checkpoint.chunk()))
        .setGroupMembersView(checkpoint.roster())
        .build();
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    // The identity holds the endpoint, and the log's rosters say whether it votes.
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // The identity holds them.
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    write(List.of(new Vote(state.getTerm(), (RaftMember) state.getVotedFor())));
    flush();
  }

  @Override
  public void persistLogEntries(List<LogEntry> logEntries) {
    write(logEntries.stream().map(Entry::of).toList());
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    cutAt(Checkpoint.of(chunk));
    rewrite();
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    write(List.of(new Stored.Truncation(index)));
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    // The checkpoint has replaced them.
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    // A snapshot has one chunk, so none is ever stored in part, and the newest replaces the last.
  }

  @Override
  public void flush() {
    file.sync();
  }
}
