package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.BitMixer;
import io.evenkeel.index.lucene.SegmentRoles;
import io.evenkeel.runtime.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one Lucene index, and makes an edition of each of its refreshes. */
public final class Kernel implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Kernel.class);

  /** With less cache than this, the usual columns alone would keep pushing each other out. */
  private static final int CACHE_BYTES_PER_DOCUMENT = 90;

  private static final int LEAST_TAIL = 512;
  private static final long RATE_SPAN_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int CALM_SPANS = 48;
  private static final long PREPARATION_NANOS = Duration.ofMillis(150).toNanos();

  /** How long searches may go on using a table after the next is ready. */
  private static final long LAST_TABLE_NANOS = Duration.ofMillis(600).toNanos();

  private final Path folder;
  private final int tailPercent;
  private final long maxDocuments;
  private final Clock clock;
  private final Derivations derivations;
  private @Nullable Numbering numbering;
  private int[] slotsOfLastTable = new int[0];
  private long tables;
  private long editions;
  private int sortedSize;
  private long spanStartNanos;
  private int sizeAtSpanStart;
  private boolean untidy;
  private long preparedNanos;

  /**
   * Spends at most {@code cacheBytes} on postings and columns, and less than that on the table. Its
   * temporary files go in the folder. A tail is long from between one and two times {@code
   * tailPercent} of the table.
   */
  public Kernel(Path folder, long cacheBytes, int tailPercent, Clock clock) {
    this.tailPercent = tailPercent;
    this.folder = folder;
    this.maxDocuments = Math.min(cacheBytes / CACHE_BYTES_PER_DOCUMENT, Arrivals.MAX_COUNT / 2);
    this.derivations = new Derivations(cacheBytes);
    this.clock = clock;
  }

  /**
   * Whether the next edition should get a new table even though the tail has room. That is when the
   * tail is long and, at the present rate of writes, the work would be enjoyed for minutes.
   */
  public boolean wantsRenumbering() {
    forgetLastTable();
    long now = clock.nowNanos();
    if (numbering != null && now - spanStartNanos >= RATE_SPAN_NANOS) {
      int tail = numbering.size() - sortedSize;
      long spans = (now - spanStartNanos) / RATE_SPAN_NANOS;
      long perSpan = (numbering.size() - sizeAtSpanStart) / spans;
      untidy = tail > longTail() && tail > perSpan * CALM_SPANS;
      spanStartNanos = now;
      sizeAtSpanStart = numbering.size();
    }
    return untidy;
  }

  /** It varies from table to table, or servers loaded together would all renumber together. */
  private int longTail() {
    int least = sortedSize / 100 * tailPercent;
    return LEAST_TAIL + least + Math.floorMod(BitMixer.mix(sortedSize), least + 1);
  }

  /** The edition of a reader, usable while that is open, or null if the index is too large. */
  public @Nullable Edition advance(IndexReader reader, List<SegmentRoles> roles)
      throws IOException {
    if (reader.numDocs() > maxDocuments) {
      if (numbering != null || tables == 0) {
        LOG.warn(
            "an index has over {} listings, so its searches will be slower; raise -Xmx or add servers",
            maxDocuments);
      }
      close();
      numbering = null;
      untidy = false;
      tables++; // No later table is the successor of the last, so nothing is carried over.
      return null;
    }
    forgetLastTable();
    long tablesBefore = tables;
    Numbering current = numbering;
    int sizeBefore = current == null ? 0 : current.size();
    // A reassigned slot is out of its owner's order, and leaves a role behind as a dead one does.
    boolean keep =
        current != null
            && !untidy
            && sizeBefore + current.reassigned() <= 2 * (reader.numDocs() + LEAST_TAIL);
    List<SegmentSlots> segments = current != null && keep ? current.follow(reader, roles) : null;
    if (current == null || segments == null) {
      int capacity = reader.numDocs() + reader.numDocs() / 4 + LEAST_TAIL;
      current = new Numbering(new Table(++tables, capacity, new Lexicons(folder, maxDocuments)));
      segments = Objects.requireNonNull(current.follow(reader, roles));
      replaceNumbering(current);
    }
    var extent =
        new Extent(current.table().number(), ++editions, current.size(), current.nextSerial());
    var edition =
        new Edition(
            reader,
            segments,
            current.table(),
            new Edition.History(extent, sizeBefore, slotsOfLastTable),
            current.live().follow(reader, segments),
            derivations);
    if (tables != tablesBefore) {
      prepare(edition);
    }
    return edition;
  }

  /**
   * Derives the most used values for a new table while searches still use the last. Otherwise the
   * first searches of it would hold up all others for a fifth of a second.
   */
  private void prepare(Edition edition) throws IOException {
    long deadlineNanos = clock.nowNanos() + PREPARATION_NANOS;
    derivations.retireBefore(edition.table());
    Habits habits = Habits.of(derivations);
    while (!habits.done() && clock.nowNanos() - deadlineNanos < 0) {
      habits.deriveNext(edition);
    }
    preparedNanos = clock.nowNanos();
  }

  private void forgetLastTable() {
    if (clock.nowNanos() - preparedNanos > LAST_TABLE_NANOS) {
      derivations.forgetRetired();
    }
  }

  /** Lets go of the present table's files. Its editions stay usable. */
  @Override
  public void close() {
    if (numbering != null) {
      numbering.table().lexicons().close();
    }
  }

  private void replaceNumbering(Numbering newer) {
    slotsOfLastTable = numbering == null ? new int[0] : newer.slotsOf(numbering);
    close();
    numbering = newer;
    untidy = false;
    sortedSize = newer.size();
    sizeAtSpanStart = sortedSize;
    spanStartNanos = clock.nowNanos();
  }
}
