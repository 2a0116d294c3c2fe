package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The cheap or the costly plans that wait for a frame. Only a few frames are out at a time. Equal
 * plans that wait together are sent once; a plan never joins a frame that has left, whose answer
 * could be too old.
 */
final class Lane {
  private static final int FRESH_FRAMES = 2;
  private static final int CHEAP_JOBS_PER_FRAME = 256;
  private static final int COSTLY_JOBS_PER_FRAME = 16;

  /** A frame holds the next ones back until half its sources have answered, or it is this old. */
  private static final Duration FRESH_FOR = Duration.ofMillis(50);

  private record Batch(ClusterMap asOf, SequencedMap<Job, CompletableFuture<Answer>> jobs) {}

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final boolean isCostly;
  private final LongConsumer whenAged;
  private final Runnable whenRoom;
  private final SequencedMap<Scope, Batch> waiting = new LinkedHashMap<>();
  private final List<Object> fresh = new ArrayList<>();
  private final FramesOut framesOut;

  /** {@code whenAged} learns for how many nanoseconds each frame was fresh. */
  Lane(
      Loop loop,
      Dispatcher dispatcher,
      boolean isCostly,
      LongConsumer whenAged,
      Runnable whenRoom) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.isCostly = isCostly;
    this.whenAged = whenAged;
    this.whenRoom = whenRoom;
    framesOut = new FramesOut(loop, isCostly, whenRoom);
  }

  CompletableFuture<Answer> add(Job job, ClusterMap asOf, Scope scope) {
    Batch batch = waiting.computeIfAbsent(scope, _ -> new Batch(asOf, new LinkedHashMap<>()));
    return batch.jobs.computeIfAbsent(job, _ -> new CompletableFuture<>());
  }

  boolean hasFramesOut() {
    return !framesOut.isEmpty();
  }

  boolean canSend() {
    return !waiting.isEmpty() && fresh.size() < FRESH_FRAMES && framesOut.hasRoom();
  }

  /** Sends what there is room for, and returns how many jobs that was. */
  int send() {
    int sent = 0;
    while (canSend()) {
      sent += sendFrame();
    }
    return sent;
  }

  private int sendFrame() {
    Map.Entry<Scope, Batch> oldest = waiting.pollFirstEntry();
    Batch batch = oldest.getValue();
    List<Job> jobs = new ArrayList<>();
    List<CompletableFuture<Answer>> futures = new ArrayList<>();
    int most = isCostly ? COSTLY_JOBS_PER_FRAME : CHEAP_JOBS_PER_FRAME;
    while (!batch.jobs.isEmpty() && jobs.size() < most) {
      var next = batch.jobs.pollFirstEntry();
      jobs.add(next.getKey());
      futures.add(next.getValue());
    }
    if (!batch.jobs.isEmpty()) {
      waiting.putFirst(oldest.getKey(), batch);
    }
    Runnable age = freshen();
    Runnable finish = framesOut.add();
    Consumer<List<Answer>> done =
        answers -> {
          finish.run();
          age.run();
          for (int i = 0; i < answers.size(); i++) {
            futures.get(i).complete(answers.get(i));
          }
        };
    dispatcher.send(batch.asOf, oldest.getKey(), isCostly, jobs, new Gather.Progress(age, done));
    return jobs.size();
  }

  /** Counts a frame as fresh, and returns what ends its freshness. */
  private Runnable freshen() {
    var ticket = new Object();
    long sentAtNanos = loop.nowNanos();
    fresh.add(ticket);
    Runnable age =
        () -> {
          if (fresh.remove(ticket)) {
            whenAged.accept(loop.nowNanos() - sentAtNanos);
          }
          whenRoom.run();
        };
    Loop.Timer timer = loop.schedule(FRESH_FOR, age);
    return () -> {
      timer.cancel();
      age.run();
    };
  }
}
