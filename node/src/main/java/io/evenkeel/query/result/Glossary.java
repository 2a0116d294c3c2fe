package io.evenkeel.query.result;

import io.evenkeel.runtime.Platform;
import io.evenkeel.wire.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Numbers the facet values that one node sends, in the order of their first use. It only grows, so
 * an asker says how much of it it has, and the reply brings more. The node keeps nothing for each
 * asker, and a lost reply loses nothing. Thread-safe.
 */
public final class Glossary {
  // Askers hold copies of dozens.
  private static final int FULL_VALUES = 65_536;
  private static final int FULL_BYTES = 1 << 20;

  private static final int LENGTH_BITS = 10;
  private static final int INSTALMENT_BYTES = 4 << 10;

  private static final AtomicInteger SERIALS = new AtomicInteger();

  /** The first {@code count} values of the glossary with that id. */
  public record Known(long id, int count) {
    public static final Known NOTHING = new Known(0, 0);

    /** That of an asker that keeps no copy, and so wants only the values that a reply uses. */
    public static final Known NO_COPY = new Known(0, -1);
  }

  /** Values in order, each as its number, its length and its UTF-8 bytes. */
  public record Supplement(long id, byte[] values) {
    public static final Supplement NONE = new Supplement(0, new byte[0]);

    /** How much larger it is than a whole glossary, as it can be after a large answer. */
    public int excessBytes() {
      return Math.max(0, values.length - FULL_BYTES - 5 * FULL_VALUES);
    }
  }

  private final long id = Platform.random().nextLong() | 1;
  final int serial = SERIALS.incrementAndGet();
  private final Map<FacetValue, Integer> numbers = new HashMap<>();
  private volatile FacetValue[] values = new FacetValue[64];
  private long bytes;

  /** This one, or an empty one if this is full. Call it between frames. */
  public synchronized Glossary orFresh() {
    return numbers.size() < FULL_VALUES && bytes < FULL_BYTES ? this : new Glossary();
  }

  /** How far one large answer has taken it past being full. */
  public synchronized long excessBytes() {
    return Math.max(0, bytes - FULL_BYTES);
  }

  /**
   * The next values that an asker lacks, and any later ones that it needs now. Many frames may be
   * out before a new asker has a reply, and each would otherwise bring it the whole glossary.
   *
   * @param needed gives the numbers that the asker is about to read
   */
  Supplement beyond(Known known, Consumer<IntConsumer> needed) {
    int size = size();
    var out = new ByteWriter(0);
    int next = known.id == id ? known.count : 0;
    while (!known.equals(Known.NO_COPY) && next < size && out.size() < INSTALMENT_BYTES) {
      write(next++, out);
    }
    if (next < size) {
      var used = new BitSet();
      needed.accept(used::set);
      used.clear(0, next);
      used.stream().forEach(number -> write(number, out));
    }
    return new Supplement(id, out.toByteArray());
  }

  private synchronized int size() {
    return numbers.size();
  }

  private void write(int number, ByteWriter out) {
    out.writeUnsigned(number);
    out.writeBytes(values[number].utf8());
  }

  int numberOf(FacetValue value) {
    long numbering = value.numbering;
    return (int) (numbering >>> Integer.SIZE) == serial ? (int) numbering : findOrAdd(value);
  }

  /** This glossary's serial number, and a value's number and length. It is 0 if they do not fit. */
  long noteOn(FacetValue value) {
    long number = numberOf(value);
    int length = value.utf8().length;
    boolean fits = length >>> LENGTH_BITS == 0 && number >>> (Integer.SIZE - LENGTH_BITS) == 0;
    return fits ? (long) serial << Integer.SIZE | number << LENGTH_BITS | length : 0;
  }

  boolean wrote(long note) {
    return note != 0 && (int) (note >>> Integer.SIZE) == serial;
  }

  static int numberIn(long note) {
    return (int) note >>> LENGTH_BITS;
  }

  static long lengthIn(long note) {
    return note & ((1 << LENGTH_BITS) - 1);
  }

  FacetValue value(int number) {
    return values[number];
  }

  private synchronized int findOrAdd(FacetValue value) {
    int next = numbers.size();
    int number = numbers.computeIfAbsent(value, _ -> next);
    if (number == next) {
      FacetValue[] grown = next < values.length ? values : Arrays.copyOf(values, 2 * next);
      grown[next] = value;
      values = grown;
      bytes += value.utf8().length;
    }
    value.numbering = (long) serial << Integer.SIZE | number;
    return number;
  }
}
