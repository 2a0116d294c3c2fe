package io.evenkeel.query.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;

/**
 * Writes the answers to a frame's plans as {@linkplain Packing bytes}, and allocates nothing once
 * its buffers have grown. Confined to one thread.
 *
 * <p>Between {@link #begin} and {@link #end}, an index gives the total, the hits and the
 * aggregations' results, and may interleave the three. Hits go in {@link Hit#order}. Results go in
 * the plan's order, and may be left out altogether if the query matched nothing.
 *
 * <p>Whatever adds to an answer throws a 400 once that would take over half of the {@link
 * AnswerRoom}, and a 429 if other answers have left too little.
 */
public final class AnswerWriter implements AutoCloseable {
  private static final Plan NO_PLAN = Plan.of(Node.NONE, 0);

  /** A frame has this much without taking room, and takes more in such steps. */
  private static final int STEP_BYTES = 512 << 10;

  /** A facet's key also goes with the replies to other frames that share the glossary. */
  private static final int KEY_WEIGHT = 4;

  private static final int NOTES_AT_ONCE = 64;

  private final long[] fetched = new long[NOTES_AT_ONCE];
  private final Glossary glossary;
  private final AnswerRoom room;
  private final ByteWriter answers = new ByteWriter(4096);
  private final ByteWriter hits = new ByteWriter(512);
  private final ByteWriter results = new ByteWriter(512);

  /** The key of the next hit, or whatever else must be measured before it is written. */
  private final ByteWriter piece = new ByteWriter(1024);

  private Plan plan = NO_PLAN;
  private long total;
  private long ranked;
  private int hitCount;
  private int sortValues;

  /** What the keys weigh, of this answer and of the earlier ones, failed or not. */
  private long keyBytes;

  private long earlierKeyBytes;
  private long takenBytes;

  /** One with a room of its own, which need not be closed. */
  public AnswerWriter(Glossary glossary) {
    this(glossary, new AnswerRoom(HeapShare.LARGE_ANSWERS.mostBytes()));
  }

  public AnswerWriter(Glossary glossary, AnswerRoom room) {
    this.glossary = glossary;
    this.room = room;
  }

  /** Starts an answer, and drops whatever was written since the last one ended. */
  public void begin(Plan next) {
    plan = next;
    earlierKeyBytes += keyBytes;
    keyBytes = 0;
    total = 0;
    ranked = 0;
    hitCount = 0;
    sortValues = 0;
    hits.clear();
    results.clear();
    piece.clear();
  }

  /** Sets how many listings match. It is 0 otherwise. */
  public void total(long matches) {
    total(matches, matches);
  }

  /** The same where the hits are the best of another number, as other servers count some. */
  public void total(long matches, long candidates) {
    total = matches;
    ranked = candidates;
  }

  /** Gives the next hit's value under the plan's next sort key, as {@link SortValue#number}. */
  public void sortNumber(long number) {
    Packing.writeNumber(piece, number, plan.sort().get(sortValues++).descending());
  }

  /** Gives the next hit's value under the plan's next sort key, as {@link SortValue#text}. */
  public void sortText(byte[] utf8, int offset, int length) {
    Packing.writeText(piece, utf8, offset, length, plan.sort().get(sortValues++).descending());
  }

  /**
   * Adds a hit, after one sort value for each of the plan's sort keys. The arguments are those of
   * {@link Hit}, with the id as UTF-8. The score is ignored unless the plan is scored.
   */
  public void hit(
      float score,
      long tieHash,
      int owner,
      long seqNo,
      long term,
      byte[] id,
      int idOffset,
      int idLength) {
    boolean byScore = plan.sort().isEmpty();
    if (byScore) {
      Packing.writeScore(piece, plan.scored() ? score : Float.NaN);
    }
    Packing.writeNumber(piece, tieHash, false);
    piece.writeRaw(id, idOffset, idLength);
    hits.writeBytes(piece);
    piece.clear();
    piece.writeUnsigned(owner);
    piece.writeUnsigned(seqNo);
    piece.writeUnsigned(term);
    if (plan.scored() && !byScore) {
      Packing.writeScore(piece, score);
    }
    hits.writeBytes(piece);
    piece.clear();
    sortValues = 0;
    hitCount++;
    makeRoom(0);
  }

  /** Makes sure of room for facet keys of that many bytes, which are to come. */
  public void expectKeys(long bytes) {
    makeRoom(KEY_WEIGHT * bytes);
  }

  private void makeRoom(long moreBytes) {
    long own = moreBytes + keyBytes + hits.size() + results.size();
    long lacking = own + earlierKeyBytes + answers.size() - STEP_BYTES - takenBytes;
    if (own > room.mostBytes() / 2) {
      throw AnswerRoom.tooLarge("a search's answer on one server", room.mostBytes() / 2);
    } else if (lacking > 0) {
      long step = Math.max(lacking, STEP_BYTES);
      if (!room.tryTake(step)) {
        throw room.full();
      }
      takenBytes += step;
    }
  }

  /**
   * Starts a result like {@link AggPartial.Terms}. That many calls of {@link #term} follow, in any
   * order.
   *
   * @param nested whether the plan has sub-aggregations. Each bucket is then followed by their
   *     results and by {@link #endBucket}
   */
  public void terms(int buckets, long otherCount, long errorBound, boolean nested) {
    Packing.writeHead(results, tag(Packing.TERMS, nested), buckets, otherCount, errorBound);
  }

  /** Adds a bucket, which is not empty. */
  public void term(FacetValue value, long count) {
    expectKeys(value.utf8().length);
    keyBytes += KEY_WEIGHT * (long) value.utf8().length;
    results.writeUnsigned(glossary.numberOf(value));
    results.writeUnsigned(count);
  }

  /**
   * As {@link #term} for each of that many buckets, whose values are named by keys.
   *
   * @param notes by key, what earlier calls with the same values have noted, which saves fetching
   *     them. It starts as zeros, threads may share it, and keys may lie outside it
   */
  public void terms(
      int[] keys,
      int[] counts,
      int buckets,
      IntFunction<FacetValue> values,
      AtomicLongArray notes) {
    for (int i = 0; i < buckets; i++) {
      if (i % NOTES_AT_ONCE == 0) { // A loop that only reads waits for many cache misses at once.
        for (int next = 0; next < Math.min(NOTES_AT_ONCE, buckets - i); next++) {
          int key = keys[i + next];
          fetched[next] = key >= 0 && key < notes.length() ? notes.getAcquire(key) : 0;
        }
      }
      long note = fetched[i % NOTES_AT_ONCE];
      if (glossary.wrote(note)) {
        keyBytes += KEY_WEIGHT * Glossary.lengthIn(note);
        results.writeUnsigned(Glossary.numberIn(note));
        results.writeUnsigned(counts[i]);
      } else {
        FacetValue value = values.apply(keys[i]);
        term(value, counts[i]);
        if (keys[i] >= 0 && keys[i] < notes.length()) {
          notes.setRelease(keys[i], glossary.noteOn(value));
        }
      }
    }
    makeRoom(0);
  }

  /**
   * As {@link #terms}, for a result like {@link AggPartial.Buckets} and calls of {@link #bucket}.
   */
  public void buckets(int buckets, boolean nested) {
    Packing.writeHead(results, tag(Packing.BUCKETS, nested), buckets, 0, 0);
  }

  public void bucket(long count) {
    makeRoom(0);
    results.writeUnsigned(count);
  }

  /** Ends a nested bucket's results. An empty bucket need have none. */
  public void endBucket() {
    results.writeByte(Packing.END);
  }

  /** Gives the total, the hits and the results at once. */
  public void write(Partial partial) {
    total(partial.total());
    partial.hits().forEach(this::write);
    partial.aggs().forEach(this::write);
  }

  public void write(Hit hit) {
    for (SortValue value : hit.sort()) {
      String text = value.text();
      if (text == null) {
        sortNumber(value.number());
      } else {
        byte[] utf8 = text.getBytes(UTF_8);
        sortText(utf8, 0, utf8.length);
      }
    }
    byte[] id = hit.id().getBytes(UTF_8);
    hit(hit.score(), hit.hash(), hit.server(), hit.seqNo(), hit.term(), id, 0, id.length);
  }

  public void write(AggPartial result) {
    switch (result) {
      case AggPartial.Summary summary -> {
        Packing.writeSummary(results, summary);
        makeRoom(0);
      }
      case AggPartial.Terms all -> {
        terms(all.counts().length, all.otherCount(), all.errorBound(), !all.subs().isEmpty());
        for (int i = 0; i < all.counts().length; i++) {
          term(FacetValue.of(all.keys().get(i)), all.counts()[i]);
          writeSubs(all.subs(), i);
        }
      }
      case AggPartial.Buckets all -> {
        buckets(all.counts().length, !all.subs().isEmpty());
        for (int i = 0; i < all.counts().length; i++) {
          bucket(all.counts()[i]);
          writeSubs(all.subs(), i);
        }
      }
    }
  }

  private void writeSubs(List<List<AggPartial>> subs, int bucket) {
    if (!subs.isEmpty()) {
      subs.get(bucket).forEach(this::write);
      endBucket();
    }
  }

  public void end() {
    boolean more = hitCount > 0 && hitCount == plan.topN() && ranked > hitCount;
    piece.clear();
    piece.writeByte(more ? Packing.MORE : Packing.ALL);
    piece.writeUnsigned(total);
    piece.writeUnsigned(hits.size());
    answers.writeUnsigned(1L + piece.size() + hits.size() + results.size());
    answers.writeRaw(piece);
    answers.writeRaw(hits);
    answers.writeRaw(results);
    answers.writeByte(Packing.END);
  }

  /** Takes the place of {@link #end}, for a plan that could not be run. */
  public void fail(ApiException failure) {
    piece.clear();
    piece.writeByte(Packing.FAILED);
    piece.writeUnsigned(failure.status());
    piece.writeString(failure.type());
    piece.writeString(failure.reason());
    answers.writeBytes(piece);
  }

  /** The answers that have ended. */
  public PackedAnswers finish() {
    return new PackedAnswers(answers.toByteArray(), glossary);
  }

  /** Gives its room back. */
  @Override
  public void close() {
    room.giveBack(takenBytes);
    takenBytes = 0;
  }

  private static int tag(byte kind, boolean nested) {
    return nested ? kind | Packing.NESTED : kind;
  }
}
