package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of some blocks. It waits for each reply, so revisions can apply only in order.
 * That holds after an unknown outcome too. It does not hold when no reply comes, since a frozen
 * router may pass the write on later: an id without external versions is then never written again.
 */
final class Editor {
  private static final int BLOCKS = 12;
  private static final int BLOCK_SIZE = 16;
  private static final int HOT_SLOTS = 2;
  private static final int LARGEST_BULK = 8;

  /** One listing at a time. */
  private static final class Slot {
    final String id;
    final boolean external;
    final List<WriteIntent> acknowledged = new ArrayList<>();
    long revision;
    @Nullable WriteIntent undecided;

    Slot(String id, boolean external) {
      this.id = id;
      this.external = external;
    }
  }

  private final Session session;
  private final String name;
  private final SplittableRandom random;
  private final List<Slot> slots = new ArrayList<>();
  private int idsUsed;
  private int router;

  Editor(Session session, int number, SplittableRandom random) {
    this.session = session;
    this.name = session.listings().run() + "e" + number + "b";
    this.random = random;
    this.router = number % session.routers().count();
    IntStream.range(0, BLOCKS * BLOCK_SIZE).forEach(_ -> slots.add(newSlot()));
  }

  /** Writes the first listings, and returns their block, which will change most often. */
  String begin() {
    write(List.copyOf(slots.subList(0, HOT_SLOTS)));
    return name + 0;
  }

  /** Sends one request, or two that race. Listings whose last write failed go first. */
  void step() {
    Set<Slot> chosen = new LinkedHashSet<>();
    slots.stream().filter(slot -> slot.undecided != null).forEach(chosen::add);
    if (chosen.isEmpty() && random.nextInt(10) == 0) {
      race(pick());
      return;
    }
    int size = random.nextInt(3) == 0 ? 1 : random.nextInt(2, LARGEST_BULK + 1);
    while (chosen.size() < size) {
      chosen.add(pick());
    }
    write(List.copyOf(chosen));
  }

  private void write(List<Slot> written) {
    List<Write> replies = session.write(router, written.stream().map(this::next).toList());
    for (int i = 0; i < written.size(); i++) {
      note(written.get(i), replies.get(i));
    }
    if (replies.stream().anyMatch(write -> write.call().status() <= Event.NO_REPLY)
        || random.nextInt(20) == 0) {
      router = session.routers().any();
    }
  }

  private Slot pick() {
    return slots.get(random.nextInt(random.nextInt(4) == 0 ? HOT_SLOTS : slots.size()));
  }

  private WriteIntent next(Slot slot) {
    Verb verb = random.nextInt(4) == 0 ? Verb.DELETE : Verb.PUT;
    int draw = random.nextInt(10);
    if (slot.external) {
      if (slot.undecided != null && draw < 7) {
        return slot.undecided;
      }
      return draw == 0 && !slot.acknowledged.isEmpty()
          ? anyOf(slot.acknowledged)
          : new WriteIntent(slot.id, ++slot.revision, verb, Condition.EXTERNAL, 0);
    }
    if (draw == 0) {
      return WriteIntent.put(slot.id, ++slot.revision, Condition.CREATE);
    }
    if (verb == Verb.PUT && random.nextInt(3) == 0) {
      verb = draw < 7 ? Verb.UPDATE : Verb.UPSERT;
    }
    if (draw < 4 && !slot.acknowledged.isEmpty()) {
      WriteIntent basis = draw == 1 ? anyOf(slot.acknowledged) : slot.acknowledged.getLast();
      if (!basis.deletes()) {
        return new WriteIntent(
            slot.id, ++slot.revision, verb, Condition.IF_SEQ_NO, basis.revision());
      }
    }
    return new WriteIntent(slot.id, ++slot.revision, verb, Condition.NONE, 0);
  }

  /** Two writes on one condition, through any routers at once. */
  private void race(Slot slot) {
    Stream<WriteIntent> rivals;
    if (slot.external) {
      WriteIntent change = WriteIntent.put(slot.id, ++slot.revision, Condition.EXTERNAL);
      rivals = Stream.of(change, change);
    } else if (!slot.acknowledged.isEmpty() && !slot.acknowledged.getLast().deletes()) {
      long basis = slot.acknowledged.getLast().revision();
      rivals =
          Stream.of(Verb.PUT, random.nextBoolean() ? Verb.PUT : Verb.UPDATE)
              .map(
                  verb ->
                      new WriteIntent(slot.id, ++slot.revision, verb, Condition.IF_SEQ_NO, basis));
    } else {
      return;
    }
    rivals
        .gather(Gatherers.mapConcurrent(2, c -> session.write(session.routers().any(), List.of(c))))
        .toList()
        .forEach(replies -> note(slot, replies.getFirst()));
  }

  private void note(Slot slot, Write reply) {
    slot.undecided = reply.acknowledged() || reply.conflicted() ? null : reply.change();
    if (reply.acknowledged()) {
      slot.acknowledged.add(reply.change());
    }
    if (reply.call().status() == Event.NO_REPLY && !slot.external) {
      slots.replaceAll(each -> each.id.equals(slot.id) ? newSlot() : each);
    }
  }

  private Slot newSlot() {
    int number = idsUsed++;
    return new Slot(WriteIntent.id(name + number / BLOCK_SIZE, number), number % 2 == 0);
  }

  private WriteIntent anyOf(List<WriteIntent> changes) {
    return changes.get(random.nextInt(changes.size()));
  }
}
