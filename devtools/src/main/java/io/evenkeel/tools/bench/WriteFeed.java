package io.evenkeel.tools.bench;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.bench.oracle.WriteTimes;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Write;
import io.evenkeel.tools.corpus.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Sends this part's share of the stream of writes, enters it in the ledger, and probes a few. */
final class WriteFeed {
  /** More writes than an interrupted run is likely to have had in flight. */
  private static final int REPLAYED = 2_000;

  private final Target target;
  private final Corpus corpus;
  private final Part part;
  private final SearchClient searches;
  private final WriteTimes ledger;
  private final Writes writes;
  private final List<CompletableFuture<Void>> running = new ArrayList<>();
  private VersionedSender sender;
  private boolean keptToStream = true;
  private long nextRevision;

  WriteFeed(Target target, Corpus corpus, Part part, SearchClient searches, WriteTimes ledger) {
    this.target = target;
    this.corpus = corpus;
    this.part = part;
    this.searches = searches;
    this.ledger = ledger;
    writes = new Writes(corpus);
    sender = new VersionedSender(target, corpus, Trouble.NONE);
  }

  /** Finds where earlier runs left the stream, and returns how many writes they made. */
  long resume() {
    target.refresh();
    long done = target.lastRevision();
    if (part.whole()) {
      // The index shows no trailing deletes, so finish the round; whole rounds keep its size too.
      done = Math.ceilDiv(done, Writes.ROUND_SIZE) * Writes.ROUND_SIZE;
      replayUpTo(done);
    }
    nextRevision = part.firstFrom(done + 1);
    return done;
  }

  /** Writes as that workload does from now on. */
  void follow(Workload workload) {
    sender = new VersionedSender(target, corpus, Trouble.of(workload, target, part));
    keptToStream &= sender.trouble().equals(Trouble.NONE);
  }

  /** Whether the ledger has every write to the index. */
  boolean knowsAllWrites() {
    return part.whole() && keptToStream;
  }

  /** Sends the next writes without waiting for the reply, and if asked probes one of them. */
  void send(long count, long dueNanos, boolean probe, StepTally tally) {
    int most = sender.trouble().mostInABulk();
    for (long sent = 0; sent < count; sent += most) {
      int size = (int) Math.min(most, count - sent);
      var others = sender.trouble().insteadOfBulk(size);
      Runnable delivery =
          others.isPresent()
              ? () -> deliver(others.get().get(), List.of(), dueNanos, false, tally)
              : nextOfStream(size, dueNanos, probe && sent == 0, tally);
      running.add(CompletableFuture.runAsync(delivery, Thread::startVirtualThread));
    }
  }

  private Runnable nextOfStream(int size, long dueNanos, boolean probed, StepTally tally) {
    var bulk = new ArrayList<Write>();
    var entries = new ArrayList<WriteTimes.Entry>();
    long now = System.nanoTime();
    while (bulk.size() < size) {
      bulk.add(writes.write(nextRevision));
      entries.add(ledger.sent(bulk.getLast(), now));
      nextRevision += part.count();
    }
    return () -> deliver(bulk, entries, dueNanos, probed, tally);
  }

  /** Waits until every write is acknowledged and every probe has ended. */
  void drain() {
    running.forEach(CompletableFuture::join);
    running.clear();
  }

  private void deliver(
      List<Write> bulk,
      List<WriteTimes.Entry> entries,
      long dueNanos,
      boolean probed,
      StepTally tally) {
    if (bulk.isEmpty()) {
      return;
    }
    sender.send(bulk, tally::resent);
    long now = System.nanoTime();
    entries.forEach(entry -> entry.acknowledged(now));
    tally.wrote(bulk.size(), dueNanos, now);
    if (probed) {
      bulk.stream()
          .filter(write -> write.kind() != Write.Kind.EDIT)
          .findFirst()
          .ifPresent(write -> new VisibilityProbe(searches, ledger, write, now).run(tally));
    }
  }

  private void replayUpTo(long last) {
    LongStream.rangeClosed(1, last).mapToObj(writes::write).forEach(ledger::settled);
    var recent = LongStream.rangeClosed(Math.max(1, last - REPLAYED), last).mapToObj(writes::write);
    List<Write> replayed = recent.filter(ledger::isNewest).toList();
    if (!replayed.isEmpty()) {
      sender.send(replayed);
      target.refresh();
    }
    long count = target.count();
    if (count != corpus.size()) {
      throw new CommandException(
          "The index holds %,d listings, not %,d; check --listings, or load it with --reload."
              .formatted(count, corpus.size()));
    }
  }
}
