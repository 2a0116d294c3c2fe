package io.evenkeel.index.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Lets a test play faulty or scarce memory. */
public final class BaseMemory {
  private BaseMemory() {}

  /** Leaves no room for any further copy, whatever is freed, until the result is run. */
  public static Runnable exhaust() {
    CopyRoom real = CopyRoom.ofProcess;
    CopyRoom.ofProcess = new CopyRoom(() -> Integer.MIN_VALUE, 0, real.maps());
    return () -> CopyRoom.ofProcess = real;
  }

  /** Gives the copies that are made from now on so many bytes in all, until the result is run. */
  public static Runnable limit(LongSupplier bytes) {
    CopyRoom real = CopyRoom.ofProcess;
    CopyRoom.ofProcess = new CopyRoom(() -> bytes.getAsLong() - copiedBytes(), 0, false);
    return () -> CopyRoom.ofProcess = real;
  }

  /** The same for all bases and deltas, beyond what the process holds already. */
  public static Runnable limitAll(LongSupplier bytes) {
    awaitClosed();
    CopyRoom real = CopyRoom.ofProcess;
    long ofEarlierTests = Region.allUsedBytes();
    CopyRoom.ofProcess =
        new CopyRoom(
            () -> bytes.getAsLong() - CopyRoom.ofProcess.heldBytes(),
            () -> Region.allUsedBytes() - ofEarlierTests,
            0,
            false);
    return () -> CopyRoom.ofProcess = real;
  }

  /** Leaves no memory but the little that is assured, until the result is run. */
  public static Runnable assureOnly(long bytes) {
    CopyRoom real = CopyRoom.ofProcess;
    CopyRoom.ofProcess = new CopyRoom(() -> Integer.MIN_VALUE, bytes, false);
    return () -> CopyRoom.ofProcess = real;
  }

  public static long copiedBytes() {
    return CopyRoom.ofProcess.copiedBytes();
  }

  /**
   * Allows mapping, and leaves no room for the base's copy, so that its file is mapped from now on.
   */
  public static void starve(Base base) {
    BaseFile file = base.file();
    unpack(file.path());
    var none = new CopyRoom(() -> -1, 0, true);
    CopyRoom.ofProcess.remove(file);
    none.add(file);
    CompletableFuture.runAsync(none::shrink, BaseFile.CLOSER).join();
    if (file.isCopied()) {
      throw new IllegalStateException(base.path() + " is still a copy");
    }
  }

  /** Waits until the bases that have been released are closed. */
  public static void awaitClosed() {
    CompletableFuture.runAsync(() -> {}, BaseFile.CLOSER).join();
  }

  /** Gives a base's file its plain form. */
  public static void unpack(Path file) {
    try {
      Packing.unpack(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces some text in the base's copy by as much. */
  public static void replace(Base base, String text, String other) {
    if (!base.file().isCopied()) {
      throw new IllegalStateException(base.path() + " is mapped");
    }
    MemorySegment memory = MemorySegment.ofAddress(base.file().address()).reinterpret(base.bytes());
    String damaged =
        new String(memory.toArray(ValueLayout.JAVA_BYTE), ISO_8859_1).replace(text, other);
    memory.copyFrom(MemorySegment.ofArray(damaged.getBytes(ISO_8859_1)));
  }
}
