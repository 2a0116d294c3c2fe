package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.Attempt.NEVER;
import static io.evenkeel.sim.cluster.Attempt.UNKNOWN;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What clients have sent and been told about one id, whose writes may overlap. It looks inside no
 * node. Replies, and the order of requests in time, put some writes {@linkplain Attempt#precedes
 * before} others. A lost write, a stale read and a late write each put two before one another.
 */
final class RaceHistory {
  /** A get or a search. Only a search may lack a listing that has just been created. */
  record Look(String what, boolean searches, long fromNanos, long toNanos) {
    @Override
    public String toString() {
      return "%s from %s to %s".formatted(what, Attempt.millis(fromNanos), Attempt.millis(toNanos));
    }
  }

  /** An update found that version unchanged. */
  private record Noop(Look look, long version) {}

  /** A write was not stored, and that version was. */
  private record Superseded(Attempt write, long version) {}

  final String id;

  private final List<Attempt> writes = new ArrayList<>();
  private final List<Look> absences = new ArrayList<>();
  private final List<Noop> noops = new ArrayList<>();

  private final List<Superseded> superseded = new ArrayList<>();

  /** Runs when a write is acknowledged, and when a reply is the first to show one. */
  Runnable onNews = () -> {};

  /** How many writes had been sent when a delete last seemed to show. */
  private int writesAtAbsence = 1;

  /** From when the cluster is healthy and idle, so that searches show even unanswered writes. */
  long restNanos = NEVER;

  RaceHistory(String id) {
    this.id = id;
    Attempt nothing = send(Attempt.Kind.DELETE, 0);
    nothing.wasCurrent(0, 0);
    nothing.seqNo = -1;
    nothing.version = 0;
  }

  Attempt send(Attempt.Kind kind, long nowNanos) {
    writes.add(new Attempt(writes.size(), kind, nowNanos));
    return writes.getLast();
  }

  Attempt lastSent() {
    return writes.getLast();
  }

  /** The last one sent of the listings whose {@code seq_no} some client knows, or null. */
  Attempt lastKnown() {
    return writes.reversed().stream()
        .filter(write -> !write.deletes() && write.seqNo != UNKNOWN)
        .findFirst()
        .orElse(null);
  }

  void acknowledged(Attempt write, JsonNode reply, long nowNanos) {
    write.result = reply.path("result").asText();
    require(reply.at("/_shards/successful").asInt() >= 2, "one copy is acknowledged", write);
    if (write.result.equals("noop")) {
      write.refusal = 200;
      superseded.add(new Superseded(write, reply.required("_version").asLong()));
      return;
    }
    write.wasCurrent(write.sentNanos, nowNanos);
    require(
        write.kind != Attempt.Kind.CREATE || write.result.equals("created"),
        "a create replaced a listing",
        write);
    place(write, reply);
    onNews.run();
  }

  /** Takes a get's reply or a hit. */
  void shown(JsonNode listing, Look look) {
    Attempt write = counted(listing.at("/_source/number").asInt(), look);
    place(write, listing);
    write.base = listing.at("/_source/base").asLong();
  }

  /** Takes a facet's bucket, which tells only the write's number. */
  Attempt counted(int number, Look look) {
    Attempt write = writes.get(number);
    boolean news = !write.isApplied();
    write.wasCurrent(look.fromNanos, look.toNanos, look);
    if (news) {
      onNews.run();
    }
    return write;
  }

  void absent(Look look) {
    absences.add(look);
    if (writes.getLast().deletes() && writesAtAbsence < writes.size()) {
      writesAtAbsence = writes.size();
      onNews.run();
    }
  }

  void foundUnchanged(JsonNode reply, Look look) {
    noops.add(new Noop(look, reply.required("_version").asLong()));
  }

  private void place(Attempt write, JsonNode reply) {
    long seqNo = reply.required("_seq_no").asLong();
    require(write.seqNo == UNKNOWN || write.seqNo == seqNo, "applied twice", write, reply);
    write.seqNo = seqNo;
    write.term = reply.required("_primary_term").asLong();
    write.version = reply.required("_version").asLong();
  }

  /** Checks all that has happened so far. */
  void check() {
    noops.forEach(this::checkNoop);
    superseded.forEach(this::checkSuperseded);
    checkAbsences(false);
    checkAbsences(true);
    List<Attempt> applied = writes.stream().filter(Attempt::isApplied).toList();
    for (Attempt write : applied) {
      require(write.refusal == 0, "a refused write was applied", write);
      applied.stream()
          .filter(other -> other.number != write.number)
          .forEach(other -> checkPair(other, write));
    }
    writes.stream()
        .filter(write -> write.refusal == 409 && write.condition != null)
        .forEach(this::checkConflict);
  }

  private void checkPair(Attempt first, Attempt second) {
    require(
        !first.precedes(second) || !second.precedes(first),
        "an older version follows a newer one",
        first,
        second);
    if (first.seqNo == UNKNOWN || first.seqNo > second.seqNo) {
      return;
    }
    require(
        first.seqNo < second.seqNo && first.version < second.version,
        "a version did not rise",
        first,
        second);
    require(
        second.condition == null || second.condition.seqNo >= first.seqNo,
        "a failed condition was passed over",
        first,
        second);
    if (first.version + 1 == second.version) {
      checkReplacement(first, second);
    }
  }

  private void checkReplacement(Attempt old, Attempt write) {
    boolean foundNone = write.result.equals("created") || write.result.equals("not_found");
    require(write.result.isEmpty() || foundNone == old.deletes(), "a wrong result", old, write);
    boolean sameBase = write.base == UNKNOWN || old.base == UNKNOWN || write.base == old.base;
    require(
        !write.isPartial() || (sameBase && !old.deletes()), "an update undid a write", old, write);
    require(
        !isLate(write, old.sentNanos, old.router), "a late write replaced a newer one", old, write);
  }

  /** Links are slow and clocks drift here, so two routers have the widest window. */
  private static boolean isLate(Attempt write, long otherSentNanos, Address othersRouter) {
    boolean oneRouter = othersRouter != null && othersRouter.equals(write.router);
    long window = oneRouter ? Timing.promise(Timing.WINDOW) : Timing.WIDEST_WINDOW;
    return !write.isExternal() && write.sentNanos + window < otherSentNanos;
  }

  private void checkNoop(Noop noop) {
    for (Attempt write : writes) {
      if (write.version == noop.version) {
        require(!write.deletes(), "an update found a deleted listing", write, noop);
        write.wasCurrent(noop.look.fromNanos, noop.look.toNanos);
      } else if (write.version == noop.version + 1) {
        // No other update sets the field that it found unchanged, but a condition reads them all.
        require(
            (write.isPartial() && write.condition == null)
                || !isLate(write, noop.look.fromNanos, null),
            "a late write replaced what an update found unchanged",
            write,
            noop);
      }
    }
  }

  private void checkSuperseded(Superseded reply) {
    Attempt write = reply.write;
    require(write.isPlain(), "a write that depends on the listing is superseded", write);
    require(
        writes.stream()
            .anyMatch(
                later ->
                    later.isPlain()
                        && later.refusal == 0
                        && later.sentNanos <= write.endedNanos
                        && later.version <= reply.version
                        && !later.precedes(write)),
        "no concurrent write replaced a superseded one",
        write);
    writes.stream()
        .filter(stored -> stored.version == reply.version)
        .forEach(stored -> stored.wasCurrent(write.sentNanos, write.endedNanos));
  }

  private void checkConflict(Attempt refused) {
    Attempt named = refused.condition;
    require(
        writes.stream()
            .anyMatch(
                other ->
                    other.number != named.number
                        && other.refusal == 0
                        && other.sentNanos <= refused.endedNanos
                        && !other.precedes(named)),
        "a conflict with nothing",
        refused,
        named);
  }

  /** Some delete must explain each absence. If only one can, the absence has shown that delete. */
  private void checkAbsences(boolean ofSearches) {
    record Gap(Attempt delete, long endNanos) {}
    List<Look> looks = absences.stream().filter(look -> look.searches == ofSearches).toList();
    if (looks.isEmpty()) {
      return;
    }
    List<Attempt> unrefused = writes.stream().filter(write -> write.refusal == 0).toList();
    List<Attempt> deletes = unrefused.stream().filter(Attempt::deletes).toList();
    List<Attempt> listings =
        writes.stream().filter(write -> write.isApplied() && !write.deletes()).toList();
    var dueNanos = new long[writes.size()];
    Arrays.fill(dueNanos, NEVER);
    for (Attempt listing : listings) {
      dueNanos[listing.number] =
          !ofSearches || isSurelyAnEdit(listing, listings, deletes)
              ? listing.knownNanos
              : searchableNanos(listing);
    }
    var gaps = new ArrayList<Gap>();
    for (Attempt delete : deletes) {
      var ends =
          listings.stream().filter(delete::precedes).mapToLong(next -> dueNanos[next.number]);
      gaps.add(new Gap(delete, ends.min().orElse(NEVER)));
    }
    for (Look look : looks) {
      List<Gap> causes =
          gaps.stream()
              .filter(gap -> gap.delete.sentNanos <= look.toNanos && look.fromNanos <= gap.endNanos)
              .toList();
      for (Attempt listing : listings.reversed()) {
        boolean mayBeGone = !causes.isEmpty() && listing.currentNanos <= look.toNanos;
        require(
            mayBeGone || look.fromNanos <= dueNanos[listing.number],
            "a listing is missing",
            listing,
            look,
            this);
      }
      if (causes.size() == 1) {
        Attempt delete = causes.getFirst().delete;
        // A search may lack a new listing that has replaced the delete, though not before it was
        // sent.
        long currentNanos =
            unrefused.stream()
                .filter(next -> ofSearches && !next.deletes() && !next.precedes(delete))
                .filter(next -> look.fromNanos <= dueNanos[next.number])
                .mapToLong(next -> next.sentNanos)
                .reduce(look.fromNanos, Math::min);
        delete.wasCurrent(currentNanos, look.toNanos, look);
      }
    }
  }

  /** Whether it replaced a listing. Promise 2 binds such a write as soon as any reply shows it. */
  private static boolean isSurelyAnEdit(
      Attempt write, List<Attempt> listings, List<Attempt> deletes) {
    if (!write.result.isEmpty()) {
      return write.result.equals("updated");
    }
    List<Attempt> earlier = deletes.stream().filter(delete -> !write.precedes(delete)).toList();
    return write.isPartial()
        || write.condition != null
        || listings.stream().anyMatch(old -> old.version > 0 && old.version + 1 == write.version)
        || (!write.isExternal() && write.version > 1 && earlier.size() == 1)
        || listings.stream()
            .filter(old -> old.precedes(write))
            .anyMatch(old -> earlier.stream().allMatch(delete -> delete.precedes(old)));
  }

  /**
   * When searches must show what may be a new listing. Promise 1 counts from the acknowledgement,
   * which an index that lags holds back while it goes on answering. That of a write which it has
   * superseded counts too.
   */
  private long searchableNanos(Attempt listing) {
    long own =
        listing.result.isEmpty()
            ? Math.max(listing.knownNanos, restNanos)
            : listing.endedNanos + Searches.VISIBILITY_NANOS;
    return superseded.stream()
        .filter(reply -> reply.version == listing.version)
        .mapToLong(reply -> reply.write.endedNanos + Searches.VISIBILITY_NANOS)
        .reduce(own, Math::min);
  }

  private void require(boolean holds, String what, Object... evidence) {
    if (!holds) {
      throw new Violation(id + ": " + what + ": " + Arrays.toString(evidence));
    }
  }

  @Override
  public String toString() {
    return id + " " + writes;
  }
}
