package io.evenkeel.index.segment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.evenkeel.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.HexFormat;
import org.apache.lucene.util.Constants;
import org.jspecify.annotations.Nullable;

/**
 * The processor's prefetch instruction, which Java has no way to ask for. Unlike a read, it does
 * not hold up the instructions after it, and it cannot fault, whatever the address.
 * journal/cache-misses.md has what that gains. Where it cannot be had, the lines are read instead,
 * so every address must be one that may be read.
 */
public final class Prefetch {
  public static final int LINE = 64;

  // These two are functions for x86-64 and the System V calling convention.
  private static final String RANGE_CODE =
      "0f180f" // again: prefetcht0 (%rdi)
          + "4883c740" // add $64, %rdi
          + "4839f7" // cmp %rsi, %rdi
          + "72f4" // jb again
          + "c3"; // ret
  private static final String EACH_CODE =
      "488b07" // again: mov (%rdi), %rax
          + "0f1808" // prefetcht0 (%rax)
          + "4883c708" // add $8, %rdi
          + "ffce" // dec %esi
          + "7ff2" // jg again
          + "c3"; // ret

  private static final int READ_WRITE = 3;
  private static final int READ_EXECUTE = 5;
  private static final int PRIVATE_ANONYMOUS = 0x22;

  private static final @Nullable MethodHandle RANGE =
      link(RANGE_CODE, FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
  private static final @Nullable MethodHandle EACH =
      link(EACH_CODE, FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT));

  @SuppressWarnings("UnusedVariable")
  private static volatile int sink;

  private Prefetch() {}

  /** Fetches the line at one address, and those after it up to another. */
  public static void range(long from, long to) {
    if (RANGE == null) {
      int sum = 0;
      long first = from & -LINE;
      for (int line = 0, lines = (int) ((to - first + LINE - 1) / LINE); line < lines; line++) {
        sum += Memory.u8(first + (long) LINE * line);
      }
      keep(sum);
      return;
    }
    try {
      RANGE.invokeExact(from & -LINE, to);
    } catch (Throwable e) {
      throw Memory.unreadable(e);
    }
  }

  /** Fetches the lines at the first addresses of an array, which is given in both forms. */
  static void each(long[] addresses, MemorySegment same, int count) {
    if (EACH == null) {
      int sum = 0;
      for (int i = 0; i < count; i++) {
        sum += Memory.u8(addresses[i]);
      }
      keep(sum);
      return;
    }
    try {
      EACH.invokeExact(same, count);
    } catch (Throwable e) {
      throw Memory.unreadable(e);
    }
  }

  /**
   * Stops the compiler from dropping the reads that made a sum. It almost never writes, so that
   * threads do not fight over the field.
   */
  public static void keep(int sum) {
    if (sum == Integer.MIN_VALUE) {
      sink = sum;
    }
  }

  /** Null on other processors, or where the system does not let a process make code. */
  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle link(String hex, FunctionDescriptor signature) {
    if (!Constants.LINUX || !Constants.OS_ARCH.equals("amd64")) {
      return null;
    }
    MethodHandle mmap =
        Libc.function(
            "mmap",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    long bytes = hex.length() / 2;
    long page = (long) Libc.call(mmap, 0L, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
    if (page == -1) {
      return null;
    }
    MemorySegment code = MemorySegment.ofAddress(page).reinterpret(bytes);
    code.copyFrom(MemorySegment.ofArray(HexFormat.of().parseHex(hex)));
    MethodHandle mprotect =
        Libc.function("mprotect", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    if ((int) Libc.call(mprotect, page, bytes, READ_EXECUTE) != 0) {
      return null;
    }
    return Linker.nativeLinker().downcallHandle(code, signature, Linker.Option.critical(true));
  }
}
