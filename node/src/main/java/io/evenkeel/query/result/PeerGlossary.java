package io.evenkeel.query.result;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.wire.ByteReader;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import org.jspecify.annotations.Nullable;

/**
 * An asker's copy of another node's {@link Glossary}, which turns that node's numbers into the
 * asker's own. A value is looked up when an answer first uses it, and from then on costs one array
 * read. Confined to one thread.
 */
public final class PeerGlossary {
  /** About what an early value takes besides its text. */
  private static final int EARLY_BYTES = 40;

  private final long id;
  private final Counter textBytes = Counter.newCounter();
  private final BytesRefArray values = new BytesRefArray(textBytes);

  /** Values that an answer needed before all the earlier ones had come. */
  private final IntObjectHashMap<byte[]> early = new IntObjectHashMap<>();

  /** By the peer's number: one more than the number in {@link #own}, or 0 if not looked up yet. */
  private int[] translated = new int[0];

  /** The serial number of the asker's glossary. A reference would keep an old one in memory. */
  private int own;

  /** Knows nothing. */
  public PeerGlossary() {
    this(0);
  }

  private PeerGlossary(long id) {
    this.id = id;
  }

  public Glossary.Known known() {
    return new Glossary.Known(id, values.size());
  }

  public boolean isCopyOf(Glossary.Supplement supplement) {
    return supplement.id() == id;
  }

  /**
   * The copy that can read a reply: this one, or a new one if the peer has started afresh. The
   * reply must be to a request that carried this copy's {@link #known}, however long ago, or that
   * of another glossary.
   */
  public PeerGlossary with(Glossary.Supplement supplement) {
    PeerGlossary copy = isCopyOf(supplement) ? this : new PeerGlossary(supplement.id());
    var in = new ByteReader(supplement.values());
    while (in.remaining() > 0) {
      int number = (int) in.readUnsigned();
      int start = in.skipBytes();
      if (number == copy.values.size()) {
        copy.values.append(new BytesRef(supplement.values(), start, in.position() - start));
        copy.textBytes.addAndGet(-bytesOf(copy.early.remove(number)));
      } else if (number > copy.values.size()) {
        byte[] value = Arrays.copyOfRange(supplement.values(), start, in.position());
        copy.textBytes.addAndGet(bytesOf(value) - bytesOf(copy.early.put(number, value)));
      }
    }
    copy.translated = ArrayUtil.grow(copy.translated, copy.values.size());
    return copy;
  }

  private static long bytesOf(byte @Nullable [] earlyValue) {
    return earlyValue == null ? 0 : EARLY_BYTES + earlyValue.length;
  }

  /** About what it takes of the heap. */
  public long heapBytes() {
    return textBytes.get() + (long) Integer.BYTES * translated.length;
  }

  /** Translates that many numbers in place, and returns the greatest result. */
  int translate(int[] numbers, int count, Glossary into) {
    int[] known = own == into.serial ? translated : new int[0];
    int greatest = 0;
    for (int i = 0; i < count; i++) {
      int number = numbers[i];
      int found = number < known.length ? known[number] - 1 : -1;
      numbers[i] = found >= 0 ? found : translate(number, into);
      greatest = Math.max(greatest, numbers[i]);
    }
    return greatest;
  }

  int translate(int number, Glossary into) {
    if (number >= values.size()) {
      return into.numberOf(new FacetValue(early.get(number)));
    }
    int known = own == into.serial ? translated[number] : 0;
    return known > 0 ? known - 1 : lookUp(number, into);
  }

  private int lookUp(int number, Glossary into) {
    if (own != into.serial) {
      own = into.serial;
      Arrays.fill(translated, 0);
    }
    BytesRef value = BytesRef.deepCopyOf(values.get(new BytesRefBuilder(), number));
    int found = into.numberOf(new FacetValue(value.bytes));
    translated[number] = found + 1;
    return found;
  }
}
