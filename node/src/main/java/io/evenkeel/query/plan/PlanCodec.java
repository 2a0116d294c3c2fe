package io.evenkeel.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.nio.BufferOverflowException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A plan as it goes to the servers. One router writes it and every server reads it, so the writer
 * does what work it can: what is read has the same answer, but its terms are {@linkplain
 * TermPacking packed}. The everyday nodes are read by hand, and the others by {@link Codec}.
 */
public final class PlanCodec {
  private static final byte OTHER = 0;
  private static final byte WORDS = 1;
  private static final byte BOOL = 2;
  private static final byte DIS_MAX = 3;
  private static final byte DISTANCE = 4;
  private static final byte RANGE = 5;
  private static final byte PHRASE = 6;
  private static final int MAX_DEPTH = 256;
  private static final long NODE_BYTES = 40;

  /**
   * A short search can make a huge plan, since a node is written out in each place that uses it.
   */
  private static final int MOST_MIB = 16;

  /** What a site's searches have in common, whatever their words. */
  record Page(List<SortKey> sort, boolean scored, List<AggPlan> aggs) {}

  /** What most plans lack. */
  record Narrowing(@Nullable Node postFilter, List<SortValue> after) {}

  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Written(Page page, byte[] bytes) {}

  /** The odd places are for scored pages. Threads race for a place harmlessly. */
  private static final @Nullable Written[] WRITTEN_PAGES = new Written[512];

  private static final Narrowing NO_NARROWING = new Narrowing(null, List.of());
  private static final List<Node> NO_NODES = Arrays.asList();
  private static final Codec<Node> NODES = Codec.of(Node.class);
  private static final Codec<Page> PAGES = Codec.of(Page.class);
  private static final Codec<Narrowing> NARROWINGS = Codec.of(Narrowing.class);
  private static final Recurring<Page> KNOWN_PAGES = new Recurring<>(PAGES::decode);
  private static final Recurring<String> FIELDS =
      new Recurring<>(bytes -> new String(bytes, UTF_8).intern());

  private PlanCodec() {}

  public static byte[] encode(Plan plan) {
    return written(plan, _ -> {}).toByteArray();
  }

  /** The bytes of a query of a plan that has been read. */
  public static byte[] encode(Node query) {
    var out = new ByteWriter(256);
    writeNode(out, query);
    return out.toByteArray();
  }

  /** Throws a 400 if it is too large to send. The meter hears of the buffers that it takes. */
  public static ByteWriter written(Plan plan, LongConsumer meter) {
    try {
      ByteWriter out = newWriter(384, meter);
      write(out, plan, meter);
      return out;
    } catch (BufferOverflowException _) {
      throw tooLarge();
    }
  }

  /** Throws a 400 if plans of that many bytes are too large to send together. */
  public static void checkSize(long bytes) {
    if (bytes > MOST_MIB << 20) {
      throw tooLarge();
    }
  }

  private static ApiException tooLarge() {
    return ApiException.badRequest(
        "a search is limited to %d MiB as it is sent to the servers. That counts its preliminary searches and the ids that they found, its query again for each [top_hits] or [inner_hits], and its [post_filter] for each collapsed hit"
            .formatted(MOST_MIB));
  }

  private static ByteWriter newWriter(int capacity, LongConsumer meter) {
    var out = new ByteWriter(capacity, MOST_MIB << 20);
    out.meterWith(meter);
    return out;
  }

  public static Plan decode(byte[] bytes) {
    return read(bytes, new ByteReader(bytes));
  }

  private static void write(ByteWriter out, Plan plan, LongConsumer meter) {
    writeNode(out, TermPacking.packed(plan.query()));
    out.writeSigned(plan.topN());
    out.writeBytes(bytesOf(new Page(plan.sort(), plan.scored(), plan.aggs()), meter));
    Node postFilter = plan.postFilter();
    boolean narrowed = postFilter != null || !plan.after().isEmpty();
    out.writeByte(narrowed ? 1 : 0);
    if (narrowed) {
      Node packed = postFilter == null ? null : TermPacking.packed(postFilter);
      NARROWINGS.write(out, new Narrowing(packed, plan.after()));
    }
  }

  /** Searches that share a template share its very lists. */
  @SuppressWarnings("ReferenceEquality")
  private static byte[] bytesOf(Page page, LongConsumer meter) {
    int hash = 31 * System.identityHashCode(page.aggs) + System.identityHashCode(page.sort);
    int at = (2 * hash + (page.scored ? 1 : 0)) & (WRITTEN_PAGES.length - 1);
    Written known = WRITTEN_PAGES[at];
    if (known != null && known.page.aggs == page.aggs && known.page.sort == page.sort) {
      return known.bytes;
    }
    ByteWriter out = newWriter(128, meter);
    PAGES.write(out, page);
    byte[] bytes = out.toByteArray();
    boolean unchanging = List.copyOf(page.aggs) == page.aggs && List.copyOf(page.sort) == page.sort;
    if (unchanging && bytes.length <= Recurring.LONGEST_BYTES) {
      WRITTEN_PAGES[at] = new Written(page, bytes);
    }
    return bytes;
  }

  /** The next plan in {@code source}, which the reader is over. */
  public static Plan read(byte[] source, ByteReader in) {
    Node query = readNode(source, in, 0);
    int topN = in.readSignedInt();
    Page page = readPage(source, in);
    Narrowing narrowing = in.readByte() == 0 ? NO_NARROWING : NARROWINGS.read(in);
    return new Plan(
        query, narrowing.postFilter, page.sort, narrowing.after, topN, page.scored, page.aggs);
  }

  /** One that is too long to be known is read in place, where the reader's meter hears of it. */
  private static Page readPage(byte[] source, ByteReader in) {
    int start = in.position();
    if (in.readCount(1) > Recurring.LONGEST_BYTES) {
      return PAGES.read(in);
    }
    in.seek(start);
    return KNOWN_PAGES.read(source, in);
  }

  private static void writeNode(ByteWriter out, Node node) {
    switch (node) {
      case Node.Words n -> {
        writeLeaf(out, WORDS, n.field());
        out.writeByte(n.all() ? 1 : 0);
        writeFloat(out, n.averageLength());
        out.writeUnsigned(n.terms().count());
        out.writeBytes(n.terms().bytes());
      }
      case Node.Bool n -> {
        out.writeByte(BOOL);
        writeNodes(out, n.must());
        writeNodes(out, n.should());
        writeNodes(out, n.filter());
        writeNodes(out, n.mustNot());
        out.writeSigned(n.minimumShould());
      }
      case Node.DisMax n -> {
        out.writeByte(DIS_MAX);
        writeNodes(out, n.choices());
        writeFloat(out, n.tieBreaker());
      }
      case Node.Distance n -> {
        writeLeaf(out, DISTANCE, n.field());
        out.writeLong(Double.doubleToRawLongBits(n.latitude()));
        out.writeLong(Double.doubleToRawLongBits(n.longitude()));
        out.writeLong(Double.doubleToRawLongBits(n.meters()));
      }
      case Node.NumberRange n -> {
        writeLeaf(out, RANGE, n.field());
        out.writeLong(n.min());
        out.writeLong(n.max());
      }
      case Node.Phrase n -> {
        writeLeaf(out, PHRASE, n.field());
        out.writeUnsigned(n.words().size());
        for (Node.Phrase.Word word : n.words()) {
          out.writeString(word.text());
          out.writeSigned(word.position());
        }
        out.writeSigned(n.slop());
        writeFloat(out, n.weight());
        writeFloat(out, n.averageLength());
      }
      default -> {
        out.writeByte(OTHER);
        NODES.write(out, node);
      }
    }
  }

  private static Node readNode(byte[] source, ByteReader in, int depth) {
    byte kind = in.readByte();
    return switch (kind) {
      case OTHER -> NODES.read(in);
      case BOOL ->
          new Node.Bool(
              readNodes(source, in, depth),
              readNodes(source, in, depth),
              readNodes(source, in, depth),
              readNodes(source, in, depth),
              in.readSignedInt());
      case DIS_MAX -> new Node.DisMax(readNodes(source, in, depth), readFloat(in));
      default -> readLeaf(kind, FIELDS.read(source, in), in);
    };
  }

  private static void writeLeaf(ByteWriter out, byte kind, String field) {
    out.writeByte(kind);
    out.writeString(field);
  }

  private static Node readLeaf(byte kind, String field, ByteReader in) {
    return switch (kind) {
      case WORDS ->
          new Node.Words(
              field,
              in.readByte() != 0,
              readFloat(in),
              new PackedTerms(in.readCount(1), in.readBytes()));
      case DISTANCE -> new Node.Distance(field, readDouble(in), readDouble(in), readDouble(in));
      case RANGE -> new Node.NumberRange(field, in.readLong(), in.readLong());
      case PHRASE -> {
        int count = in.readCount(2);
        in.willTake(NODE_BYTES * count);
        var words = new Node.Phrase.Word[count];
        for (int i = 0; i < words.length; i++) {
          words[i] = new Node.Phrase.Word(in.readString(), in.readSignedInt());
        }
        yield new Node.Phrase(
            field, Arrays.asList(words), in.readSignedInt(), readFloat(in), readFloat(in));
      }
      default -> throw new MalformedException("no node is of kind " + kind);
    };
  }

  private static void writeNodes(ByteWriter out, List<Node> nodes) {
    out.writeUnsigned(nodes.size());
    for (int i = 0; i < nodes.size(); i++) {
      writeNode(out, nodes.get(i));
    }
  }

  /** The lists are of one class whatever their length, so that their users need not branch. */
  private static List<Node> readNodes(byte[] source, ByteReader in, int depth) {
    int count = in.readCount(1);
    if (count == 0) {
      return NO_NODES;
    } else if (depth >= MAX_DEPTH) {
      throw new MalformedException("nodes are nested more than " + MAX_DEPTH + " deep");
    }
    in.willTake(NODE_BYTES * count);
    var nodes = new Node[count];
    for (int i = 0; i < count; i++) {
      nodes[i] = readNode(source, in, depth + 1);
    }
    return Arrays.asList(nodes);
  }

  private static void writeFloat(ByteWriter out, float value) {
    out.writeInt(Float.floatToRawIntBits(value));
  }

  private static float readFloat(ByteReader in) {
    return Float.intBitsToFloat(in.readInt());
  }

  private static double readDouble(ByteReader in) {
    return Double.longBitsToDouble(in.readLong());
  }
}
