package io.evenkeel.replication.member;

import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.KnownCommit;
import io.evenkeel.replication.TimedEdits.Owed;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what clients may have been shown, without needing the leader.
 *
 * <p>Invariant: a write is shown only once two members know that it is committed. So a member that
 * has heard from all the others but one knows of every write that was shown before it asked.
 */
public final class Witnesses {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

  private final Member member;
  private final Host host;
  private final GroupLog log;

  /** The members of the sets before the current one, back to the last that is known to commit. */
  private final Set<Replica> earlier = new LinkedHashSet<>();

  /** Whether this log has seen a set commit, and every set since. */
  private boolean traced;

  private volatile long shared;

  Witnesses(Member member, GroupLog log) {
    this.member = member;
    this.log = log;
    host = member.host;
    shared = log.applied();
  }

  /**
   * Whether a second member knows of every commit of that id. Any thread may ask, after reading.
   */
  public boolean mayShow(long hash) {
    long committed = log.committed();
    long known = shared;
    return known >= committed || log.uneditedAfter(known, hash);
  }

  /** The last position that a second member knows to be committed. */
  long shared() {
    return shared;
  }

  /** Whether no two others can know of a commit that this member does not. */
  boolean knowsAll() {
    return traced && member.peers().size() <= 1 && others().size() <= 1;
  }

  /** Notes that another member knows that position to be committed, or that none is left. */
  public void share(long position) {
    host.loop.requireInLoop();
    if (position > shared) {
      shared = position;
    }
  }

  /** Commits on another member's word. */
  public void learn(long position) {
    host.loop.requireInLoop();
    share(position);
    log.commit(position);
  }

  void inherit(Witnesses whole) {
    earlier.addAll(whole.earlier);
    traced = whole.traced;
    share(whole.shared);
  }

  void moved(Group previous, Group next) {
    host.loop.requireInLoop();
    earlier.addAll(previous.inSync());
    traced &= next.epoch() == previous.epoch() + 1;
  }

  public void established() {
    host.loop.requireInLoop();
    earlier.clear();
    traced = true;
  }

  /** What to tell a member that polls. A log that replaced another may know less than that did. */
  public KnownCommit testify() {
    return traced
        ? new KnownCommit(
            log.pointAt(log.committed()),
            member.clearance().promised(),
            member.timetable().testify())
        : KnownCommit.UNKNOWN;
  }

  /** Completes with whether this log's commit now covers all that was shown before the call. */
  public CompletableFuture<Boolean> poll() {
    return tell(null);
  }

  /** The same, and all other members but one then owe those edits. */
  CompletableFuture<Boolean> tell(@Nullable Owed owed) {
    return new Poll(POLL_TIMEOUT, owed).start().done;
  }

  /** The same, and this member then owes every edit that was shown without it before the call. */
  CompletableFuture<Boolean> pollPromises(Duration timeout) {
    var poll = new Poll(timeout, null).start();
    return poll.done.thenApply(
        settled -> {
          member.releases().owe(poll.promised);
          return settled;
        });
  }

  private Set<Replica> others() {
    var others = new LinkedHashSet<>(earlier);
    others.addAll(member.peers());
    others.remove(host.self);
    return others;
  }

  private final class Poll {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final Set<Replica> heard = new HashSet<>();
    private final Duration timeout;
    private final @Nullable Owed owed;
    private int open;
    private long promised;

    Poll(Duration timeout, @Nullable Owed owed) {
      this.timeout = timeout;
      this.owed = owed;
    }

    Poll start() {
      others().forEach(this::ask);
      judge();
      return this;
    }

    void ask(Replica other) {
      open++;
      var request = new AskCommit(member.id, member.depth(), other.bootId(), owed);
      var _ =
          host.parts
              .calls()
              .call(host.map.server(other.server()).address(), request, timeout)
              .whenCompleteAsync(
                  (reply, _) -> answered(other, reply == null ? KnownCommit.UNKNOWN : reply),
                  host.loop);
    }

    private void answered(Replica other, KnownCommit known) {
      open--;
      LogPoint commit = known.point();
      if (commit != null && member.answersFrom(log) && holds(commit)) {
        heard.add(other);
        promised = Math.max(promised, known.promised());
        // A joiner may only be repeating this member's word, and not every other would ask it.
        boolean witness = member.group().inSync().contains(other) || earlier.contains(other);
        if (known.owed() != null) {
          member
              .timetable()
              .learn(witness ? known.owed() : new Owed(known.owed().position(), null));
        }
        if (witness || commit.position() > log.committed()) {
          learn(commit.position());
        }
        member.apply(); // There may be no leader to tell of the commit.
      }
      judge();
    }

    private boolean holds(LogPoint point) {
      long position = point.position();
      return position <= log.committed()
          || (position <= log.last().position() && log.pointAt(position).equals(point));
    }

    void judge() {
      Set<Replica> unheard = others();
      unheard.removeAll(heard);
      List<Replica> inSync = member.group().inSync();
      // The other of a pair can have promised an edit alone.
      boolean vouched = inSync.size() == 1 || inSync.stream().anyMatch(heard::contains);
      boolean settled = traced && unheard.size() <= 1 && vouched && member.answersFrom(log);
      if (settled || open == 0) {
        done.complete(settled);
      }
    }
  }
}
