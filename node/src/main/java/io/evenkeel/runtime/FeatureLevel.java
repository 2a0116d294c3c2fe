package io.evenkeel.runtime;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import io.evenkeel.wire.Since;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The level of the protocol that one node speaks, so that two releases can share a cluster. The
 * coordinators raise the cluster's level once every node supports the next. Every frame carries its
 * level, and a node takes on a raised one from the first frame that has it. So whatever it passes
 * on from that frame loses nothing. Until then it speaks its oldest. Thread-safe.
 */
public final class FeatureLevel {
  /** The level of a cluster whose map names none. */
  public static final int FIRST = 15;

  /** The range that this release speaks. */
  public static final int OLDEST = 17;

  public static final int NEWEST = 18;

  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  /** Every node answers this. */
  public record AskSupported() implements NodeRequest<Supported> {}

  public record Supported(int newest, @Since(17) @Nullable String release) {}

  /** Stands for a frame of a level that this node no longer reads. It is never sent. */
  record Outdated() implements Message {}

  /** Says nothing but its frame's level. */
  public record Notice() implements Message {}

  private final int oldest;
  private final int newest;

  /** The highest level that the coordinators are known to have set, or 0. */
  private final AtomicInteger raised = new AtomicInteger();

  public FeatureLevel() {
    this(OLDEST, NEWEST);
  }

  public FeatureLevel(int oldest, int newest) {
    this.oldest = oldest;
    this.newest = newest;
  }

  /**
   * Answers for a node's levels. A peer that has just started may speak one that is too old to be
   * read, and would otherwise never get the reply that raises it.
   */
  static void serve(Network network, Calls calls) {
    var supported = new Supported(network.level().newest(), Release.NAME);
    calls.serve(
        AskSupported.class, Runnable::run, _ -> CompletableFuture.completedFuture(supported));
    network.listen(Outdated.class, Runnable::run, (from, _) -> network.send(from, new Notice()));
    Codec.accept(Notice.class);
  }

  /** Nothing that a later level adds may be sent, logged or stored. */
  public int current() {
    return Math.max(oldest, raised.get());
  }

  public int newest() {
    return newest;
  }

  /** Takes on a level that the coordinators have set. One that it cannot speak ends the process. */
  public void raise(int level) {
    if (level > newest) {
      var failure =
          new IllegalStateException(
              "The cluster is at feature level %d, and this release speaks none above %d. Start this node on the newer release."
                  .formatted(level, newest));
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    } else if (level >= oldest && level > raised.get()) {
      raised.accumulateAndGet(level, Math::max);
    }
  }

  /** A frame: one byte for its level, negative if that was raised, and then the message. */
  public byte[] encode(Message message) {
    int known = raised.get();
    byte[] stamp = {(byte) (known == 0 ? oldest : -known)};
    return MESSAGES.encodeAfter(stamp, message, Math.abs(stamp[0]));
  }

  /** Reads a frame, or throws {@link MalformedException}. */
  public Message read(ByteReader frame) {
    byte stamp = frame.readByte();
    int level = Math.abs(stamp);
    if (stamp < 0) {
      raise(level);
    }
    if (level > newest) {
      throw new MalformedException("a frame of feature level " + level);
    }
    return level < oldest ? new Outdated() : MESSAGES.read(frame, level);
  }
}
