package io.evenkeel.fanout;

import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.HeapShare;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The merger that holds this node's glossary, and copies of as many peers' as fit in a budget. A
 * copy only saves sending text again: any other peer sends the values that each reply uses.
 *
 * <p>All of a relay's duties in a lane share them, since an asker keeps one copy for a relay
 * whatever it asks for. Confined to the loop.
 */
final class Glossaries {
  /** A copy that has not been used for this long gives way to a new one. */
  private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  private record Kept(PeerGlossary copy, long bytes, long usedAtNanos) {}

  final AnswerMerger merger = new AnswerMerger();

  private final Clock clock;
  private final long mostBytes;

  /** The one that was used longest ago comes first. */
  private final SequencedMap<Address, Kept> copies = new LinkedHashMap<>();

  private long bytes;

  Glossaries(Clock clock) {
    this(clock, HeapShare.GLOSSARY_COPIES.mostBytes());
  }

  Glossaries(Clock clock, long mostBytes) {
    this.clock = clock;
    this.mostBytes = mostBytes;
  }

  /**
   * The copy that a request leaves with, if there is room for one. Copies grow, so none begins once
   * half the room is taken. Peers that are asked in turn would otherwise push each other out.
   */
  @Nullable PeerGlossary of(Address peer) {
    Kept kept = copies.get(peer);
    if (kept != null) {
      return kept.copy;
    }
    while (bytes > mostBytes / 2
        && clock.nowNanos() - copies.firstEntry().getValue().usedAtNanos > IDLE_NANOS) {
      dropOldest();
    }
    return bytes > mostBytes / 2 ? null : keep(peer, new PeerGlossary());
  }

  /** Returns the copy that can read a reply, given the one that its request left with. */
  PeerGlossary learn(Address peer, @Nullable PeerGlossary asked, Glossary.Supplement supplement) {
    Kept kept = copies.get(peer);
    // Requests that were out together would otherwise each start a copy of their own.
    PeerGlossary known =
        asked != null && asked.isCopyOf(supplement)
            ? asked
            : kept == null ? new PeerGlossary() : kept.copy;
    PeerGlossary copy = known.with(supplement);
    return kept == null ? copy : keep(peer, copy);
  }

  private PeerGlossary keep(Address peer, PeerGlossary copy) {
    var kept = new Kept(copy, copy.heapBytes(), clock.nowNanos());
    Kept before = copies.putLast(peer, kept);
    bytes += kept.bytes - (before == null ? 0 : before.bytes);
    while (bytes > mostBytes) {
      dropOldest();
    }
    return copy;
  }

  private void dropOldest() {
    bytes -= copies.pollFirstEntry().getValue().bytes;
  }
}
