package io.evenkeel.query.result;

import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import java.nio.charset.StandardCharsets;
import java.util.function.IntConsumer;
import org.apache.lucene.util.NumericUtils;

/**
 * The layout of a packed answer. Numbers take seven bits to a byte, and {@code [x]} is x after its
 * length.
 *
 * <pre>
 * answer  = [FAILED status [type] [reason]] | [(ALL | MORE) total [hit*] results]
 * hit     = [key] [owner seqNo term score?] the score is here only if the key lacks it
 * key     = (score | value*) tieHash id     fixed widths, and the id's UTF-8 to the end
 * results = result* END                     one for each aggregation, or none
 * result  = TERMS buckets otherCount errorBound (number count results?)*
 *         | BUCKETS buckets (count results?)*
 *         | SUMMARY summary               as the codec writes it
 * </pre>
 *
 * A bucket has results if its tag has the bit {@code NESTED}. Keys compare as unsigned bytes the
 * way that {@link Hit#order} compares hits, and results name their own kind, so answers are merged
 * without their plan.
 */
final class Packing {
  static final byte ALL = 0;
  static final byte MORE = 1;
  static final byte FAILED = 2;

  static final byte END = 0;
  static final byte NESTED = 1;
  static final byte TERMS = 2;
  static final byte BUCKETS = 4;
  static final byte SUMMARY = 6;

  private static final Codec<AggPartial.Summary> SUMMARIES = Codec.of(AggPartial.Summary.class);

  private Packing() {}

  /** Highest first. */
  static void writeScore(ByteWriter out, float score) {
    out.writeInt(NumericUtils.floatToSortableInt(score) ^ Integer.MAX_VALUE);
  }

  static float readScore(ByteReader in) {
    return NumericUtils.sortableIntToFloat(in.readInt() ^ Integer.MAX_VALUE);
  }

  static void writeNumber(ByteWriter out, long number, boolean descending) {
    out.writeLong(number ^ (descending ? Long.MAX_VALUE : Long.MIN_VALUE));
  }

  static long readNumber(ByteReader in, boolean descending) {
    return in.readLong() ^ (descending ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  /** UTF-8 has no byte 255, so each byte can be raised by one, which frees 0 to end the text. */
  static void writeText(ByteWriter out, byte[] utf8, int offset, int length, boolean descending) {
    writeNumber(out, 0, descending);
    int flip = descending ? -1 : 0;
    for (int i = offset; i < offset + length; i++) {
      out.writeByte((utf8[i] + 1) ^ flip);
    }
    out.writeByte(flip);
  }

  /** Under a key that sorts by text, the number is 0 exactly if there is a text. */
  static SortValue readValue(ByteReader in, SortKey key) {
    long number = readNumber(in, key.descending());
    if (number != 0 || !key.hasText()) {
      return SortValue.of(number);
    }
    int flip = key.descending() ? -1 : 0;
    var text = new ByteWriter();
    for (int raised = in.readByte() ^ flip; raised != 0; raised = in.readByte() ^ flip) {
      text.writeByte(raised - 1);
    }
    return SortValue.of(new String(text.toByteArray(), StandardCharsets.UTF_8));
  }

  static void writeSummary(ByteWriter out, AggPartial.Summary summary) {
    out.writeByte(SUMMARY);
    SUMMARIES.write(out, summary);
  }

  /** Reads what follows the tag. */
  static AggPartial.Summary readSummary(ByteReader in) {
    return SUMMARIES.read(in);
  }

  /** Writes the head of a result of {@link #TERMS} or {@link #BUCKETS}. */
  static void writeHead(ByteWriter out, int tag, int buckets, long otherCount, long errorBound) {
    out.writeByte(tag);
    out.writeUnsigned(buckets);
    if (hasKeys(tag)) {
      out.writeUnsigned(otherCount);
      out.writeUnsigned(errorBound);
    }
  }

  static boolean hasKeys(int tag) {
    return (tag & ~NESTED) == TERMS;
  }

  static boolean isNested(int tag) {
    return (tag & NESTED) != 0;
  }

  static void skipResults(ByteReader in) {
    skipResults(in, _ -> {});
  }

  /** The same, and gives the number of each bucket's key. */
  static void skipResults(ByteReader in, IntConsumer keys) {
    for (byte tag = in.readByte(); tag != END; tag = in.readByte()) {
      if (tag == SUMMARY) {
        var _ = readSummary(in);
        continue;
      }
      int buckets = in.readCount(1);
      skipNumbers(in, hasKeys(tag) ? 2 : 0);
      for (int bucket = 0; bucket < buckets; bucket++) {
        if (hasKeys(tag)) {
          keys.accept((int) in.readUnsigned());
        }
        skipNumbers(in, 1);
        if (isNested(tag)) {
          skipResults(in, keys);
        }
      }
    }
  }

  private static void skipNumbers(ByteReader in, int count) {
    for (int i = 0; i < count; i++) {
      in.readUnsigned();
    }
  }
}
