package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Loop;
import java.time.Duration;

/**
 * One end of the link between a child and its parent. Each message has what changed since the last
 * one. The receiver takes it only if it lacks nothing earlier, and otherwise asks for all that
 * changed since the last that it took. So it always holds a state that the sender once had.
 */
public final class Link {
  /** Each end answers within a heartbeat. */
  static final long LATE_NANOS = Duration.ofSeconds(3).toNanos();

  /** One that goes on sending is only busy, unless its answers take this long. */
  private static final long BEHIND_NANOS = Duration.ofSeconds(7).toNanos();

  /** How long after being late a link stays suspected. */
  private static final long SUSPECT_NANOS = Duration.ofMinutes(1).toNanos();

  /**
   * A message's place on its link.
   *
   * @param run tells the child from one that has restarted and so lost its accounts
   * @param since the message has the changes after this edition of the sender's book
   * @param edition and up to this one
   * @param taken the receiver's edition that the sender has
   * @param lacks whether the sender has had to refuse a later one
   * @param rows how many the sender's book has
   * @param words those of the last rows, which are new. Each word is named once on a link
   */
  public record Stamp(
      long run, long since, long edition, long taken, boolean lacks, int rows, long[] words) {}

  final int peer;
  private final Clock clock;
  private final Book book;

  /** This end's row for each of the other's. */
  private final IntArrayList ownRows = new IntArrayList();

  private long run;
  private long sent;
  private long taken;
  private boolean lacks;
  private boolean rewound;

  // One message at a time is timed.
  private boolean timing = true;
  private long timed;
  private long timedAtNanos;
  private long stampedAtNanos;
  private long tookNanos;

  private long heardAtNanos;
  private long suspectedUntilNanos;

  /** A parent gives a {@code run} of 0, and learns the child's. */
  Link(int peer, long run, Book book, Clock clock) {
    this.book = book;
    this.peer = peer;
    this.run = run;
    this.clock = clock;
    timedAtNanos = clock.nowNanos();
    heardAtNanos = timedAtNanos;
    suspectedUntilNanos = timedAtNanos;
  }

  static Link toParent(int parent, Book book, Loop loop) {
    return new Link(parent, loop.random().nextLong(1, Long.MAX_VALUE), book, loop);
  }

  /** The edition after which the next message must have all changes. */
  long sent() {
    return sent;
  }

  Stamp stamp(long edition) {
    stampedAtNanos = clock.nowNanos();
    if (!timing) {
      timing = true;
      timed = edition;
      timedAtNanos = clock.nowNanos();
    }
    var stamp = new Stamp(run, sent, edition, taken, lacks, book.size(), book.addedSince(sent));
    sent = edition;
    lacks = false;
    rewound = false;
    return stamp;
  }

  /** Whether the message is to be taken. */
  boolean accept(Stamp stamp) {
    run = run == 0 ? stamp.run : run;
    if (stamp.run != run || stamp.edition <= taken) {
      return false;
    }
    if (stamp.lacks) {
      sent = Math.min(sent, stamp.taken);
      rewound = true;
    }
    lacks = stamp.since > taken;
    if (lacks) {
      return false;
    }
    taken = stamp.edition;
    heardAtNanos = clock.nowNanos();
    ownRows.resize(stamp.rows - stamp.words.length);
    for (long word : stamp.words) {
      ownRows.add(book.rowOf(word));
    }
    if (timing && stamp.taken >= timed) {
      timing = false;
      tookNanos = heardAtNanos - timedAtNanos;
    }
    return true;
  }

  /** This end's numbers for the rows of a message that it has accepted. */
  int[] rowsOf(BankMessage.Rows theirs) {
    int[] own = new int[theirs.steps().length];
    for (int i = 0, row = 0; i < own.length; i++) {
      row += theirs.steps()[i];
      own[i] = ownRows.get(row);
    }
    return own;
  }

  /** Whether a message was lost, and the next should not wait. */
  boolean needsRepair() {
    return lacks || rewound;
  }

  /**
   * That gap, or a longer one. Gaps double while the other end has yet to answer, so a node that
   * has fallen behind is sent less.
   */
  long gapFrom(long leastNanos) {
    long unanswered = timing ? stampedAtNanos - timedAtNanos : 0;
    return Math.max(leastNanos, Math.min(unanswered, Beat.SLOW / 2));
  }

  boolean hasMet() {
    return run != 0;
  }

  boolean isLate() {
    return clock.nowNanos() - heardAtNanos > LATE_NANOS || answersAfter(BEHIND_NANOS);
  }

  private boolean answersAfter(long nanos) {
    return tookNanos > nanos || (timing && clock.nowNanos() - timedAtNanos > nanos);
  }

  void send(Post post, BankMessage message) {
    long now = clock.nowNanos();
    suspectedUntilNanos = answersAfter(LATE_NANOS) ? now + SUSPECT_NANOS : suspectedUntilNanos;
    post.send(peer, message, suspectedUntilNanos - now > 0);
  }
}
