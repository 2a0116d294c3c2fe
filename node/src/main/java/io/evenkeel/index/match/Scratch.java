package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.script.SearchScript;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** One thread's working memory, reused from search to search. Its arrays hold a batch each. */
public final class Scratch {
  private static final int LENGTH_TABLES = 8;

  private static final long MOST_HELD_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final long BATCH_BYTES = (long) Integer.BYTES * Batch.CAPACITY;

  /** Enough for the frequencies of two phrases that every listing of a segment has. */
  private static final long MOST_CACHED_BYTES = 4 << 20;

  /** Twice what the longest listing has. */
  private static final int MOST_POSITIONS = 2 << 20;

  private static final long BYTES_PER_POSITION = 8;
  private static final int MOST_NEAR_TERMS = 32 << 10;
  private static final long BYTES_PER_NEAR_TERM = 64;

  /** How much of each pool was taken at some moment. */
  public record Mark(int sets, int batches, int ints, int floats, int clauses) {}

  public final SearchBudget budget = new SearchBudget();
  final SearchMemory memory = new SearchMemory(WorkingRoom.OF_PROCESS, budget);
  public final Pool<Slots> sets =
      new Pool<>(() -> new Slots(Segment.MAX_SLOTS), Segment.MAX_SLOTS / Byte.SIZE, memory);
  public final Pool<Batch> batches = new Pool<>(Batch::new, BATCH_BYTES, memory);
  public final Pool<int[]> ints = new Pool<>(() -> new int[Batch.CAPACITY], BATCH_BYTES, memory);
  public final Pool<float[]> floats =
      new Pool<>(() -> new float[Batch.CAPACITY], BATCH_BYTES, memory);
  public final long[] longs = new long[Batch.CAPACITY];
  public final Postings.Buffer buffer = new Postings.Buffer();
  public final TokenBuffer tokens = new TokenBuffer();
  public final BytesRefBuilder bytes = new BytesRefBuilder();
  final Pool<double[]> doubles =
      new Pool<>(() -> new double[Batch.CAPACITY], 2 * BATCH_BYTES, memory);

  /** Never written. */
  static final double[] ZEROS = new double[Batch.CAPACITY];

  // For scoring terms, which calls nothing else that scores.
  final double[] termSums = new double[Batch.CAPACITY];
  final int[] presences = new int[Batch.CAPACITY];

  private final float[] averageLengths = new float[LENGTH_TABLES];
  private final float[][] lengthFactors = new float[LENGTH_TABLES][];
  private final List<ClauseMemory> clauses = new ArrayList<>();
  private final IdentityHashMap<Script, SearchScript> scripts = new IdentityHashMap<>(0);
  private int nextTable;
  private int nearTerms;
  private long heldBytes;
  private long cachedBytes;
  private int positions;

  /**
   * Counts memory that grows with the listings, such as sort values, or gives some back if the
   * number is negative. Throws a 400 if it is too much, and waits while other searches have the
   * room.
   */
  public void hold(long bytes) {
    heldBytes += bytes;
    if (heldBytes > MOST_HELD_BYTES) {
      throw AnswerRoom.tooLarge("a search's working memory on one server", MOST_HELD_BYTES);
    }
    memory.take(bytes);
  }

  /** Opens the account of a clause that is being made. */
  ClauseMemory newClauseMemory() {
    clauses.add(new ClauseMemory(this));
    return clauses.getLast();
  }

  /** One of the plan's scripts, which is made ready and paid for once for all segments. */
  SearchScript ready(Script script, SearchScript.Use use) {
    SearchScript ready = scripts.get(script);
    if (ready == null) {
      memory.take(SearchScript.paramsBytes(script));
      ready = SearchScript.of(script, use);
      memory.take(ready.ownBytes());
      scripts.put(script, ready);
    }
    return ready;
  }

  boolean tryCache(long bytes) {
    boolean fits = cachedBytes + bytes <= MOST_CACHED_BYTES;
    cachedBytes += fits ? bytes : 0;
    memory.take(fits ? bytes : 0);
    return fits;
  }

  void holdPositions(int more) {
    positions += more;
    if (positions > MOST_POSITIONS) {
      throw new ApiException(
          400,
          "search_too_costly_exception",
          "the phrases of a search may hold %d positions of their words at once; shorten them, or leave out their slop"
              .formatted(MOST_POSITIONS));
    }
    memory.take(BYTES_PER_POSITION * more);
  }

  /** Counts terms that fuzzy words have found, and says whether the search may hold them all. */
  boolean mayHoldTerms(int more) {
    int added = Math.min(MOST_NEAR_TERMS - nearTerms, more);
    nearTerms += added;
    memory.take(BYTES_PER_NEAR_TERM * added);
    return nearTerms < MOST_NEAR_TERMS;
  }

  /** Gives everything back, at the end of a search. */
  public void clear() {
    sets.clear();
    batches.clear();
    ints.clear();
    floats.clear();
    doubles.clear();
    tokens.forget();
    buffer.tokens.forget();

    budget.restart();
    clauses.clear();
    if (!scripts.isEmpty()) {
      scripts.clear();
    }
    heldBytes = 0;
    cachedBytes = 0;
    positions = 0;
    nearTerms = 0;
    memory.clear();
  }

  /** Names all that has been taken so far. */
  public Mark mark() {
    return new Mark(sets.mark(), batches.mark(), ints.mark(), floats.mark(), clauses.size());
  }

  /** Gives back all that was taken since the mark. */
  public void release(Mark mark) {
    sets.release(mark.sets);
    batches.release(mark.batches);
    ints.release(mark.ints);
    floats.release(mark.floats);
    while (clauses.size() > mark.clauses) {
      clauses.removeLast().giveBack();
    }
  }

  /** A text's bytes, valid until the next call. */
  BytesRef utf8(String text) {
    bytes.copyChars(text);
    return bytes.get();
  }

  /** {@link Bm25#lengthFactor} by norm. */
  float[] lengthFactors(float averageLength) {
    for (int table = 0; table < LENGTH_TABLES; table++) {
      if (averageLengths[table] == averageLength && lengthFactors[table] != null) {
        return lengthFactors[table];
      }
    }
    float[] byNorm = new float[256];
    for (int norm = 0; norm < byNorm.length; norm++) {
      byNorm[norm] = Bm25.lengthFactor((byte) norm, averageLength);
    }
    nextTable = (nextTable + 1) % LENGTH_TABLES;
    averageLengths[nextTable] = averageLength;
    lengthFactors[nextTable] = byNorm;
    return byNorm;
  }
}
