package io.evenkeel.index.base;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Cohorts;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.Sight;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TieLeaders;
import io.evenkeel.index.segment.VectorField;
import io.evenkeel.index.segment.Visibility;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A segment in a file, held in memory until its last holder releases it. Thread-safe. */
public sealed class Base extends Segment permits PagedOutBase {
  /** Changes whenever a file written before could be misread. Such a file is deleted. */
  public static final int FORMAT = 18;

  private static final int SIGHTS_KEPT = 64;

  private final BaseFile file;
  private final int size;
  private final List<Visibility> roles;
  private final Cohorts cohorts;
  private final long idEntries;
  private final long idsAt;
  private final long rows;
  private final TieLeaders tieLeaders;
  private final Map<String, TermField> terms = new HashMap<>();
  private final Map<String, NumberField> numbers = new HashMap<>();
  private final Map<String, VectorField> vectors = new HashMap<>();
  private final Map<String, List<Children>> children = new HashMap<>();
  private final Map<Integer, Long> newestGenerations = new HashMap<>();
  private final Set<Integer> owners = new HashSet<>();

  /** Each takes a bit for every slot, so the collector may take them back. */
  private final Cache<Object, Sight> sights =
      Caffeine.newBuilder().maximumSize(SIGHTS_KEPT).softValues().executor(Runnable::run).build();

  /** Those of the file, which the segments of its nested objects share. */
  private final AtomicInteger holders;

  Base(BaseFile file, Contents contents, AtomicInteger holders) {
    this.holders = holders;
    this.file = file;
    long start = file.address();
    size = contents.size();
    roles = contents.roles();
    var grouping = new Cohorts.Builder();
    roles.forEach(grouping::add);
    cohorts = grouping.build();
    roles.forEach(
        role -> newestGenerations.merge(role.range(), role.owner().generation(), Math::max));
    roles.forEach(role -> owners.add(role.owner().server()));
    idEntries = start + contents.ids().entries();
    idsAt = contents.ids().texts().units();
    rows = start + contents.rows();
    tieLeaders = TieLeaders.of(this);
    // Plans have interned names too, so finding a field compares no text.
    contents.terms().forEach(f -> terms.put(f.name().intern(), new BaseTerms(f, start, size)));
    contents
        .numbers()
        .forEach(f -> numbers.put(f.name().intern(), new BaseNumbers(f, start, size)));
    contents.vectors().forEach(f -> vectors.put(f.name(), new BaseVectorField(f, start, size)));
    for (Contents.Nested part : contents.nested()) {
      children
          .computeIfAbsent(part.path(), _ -> new ArrayList<>())
          .add(new BaseChildren(new Base(file, part.contents(), holders), part, start));
    }
  }

  /**
   * Opens a file, which the caller then holds.
   *
   * @throws NoMemoryException if its copy does not fit
   * @throws IOException also if it is unfinished, damaged, of another format or has stale terms
   */
  public static Base open(Path path, Cancellation cancellation) throws IOException {
    return of(BaseFile.open(path, CopyRoom.ofProcess, cancellation));
  }

  static Base of(BaseFile file) {
    Contents contents = Contents.CODEC.decode(file.table());
    return file.isWhole()
        ? new Base(file, contents, new AtomicInteger(1))
        : new PagedOutBase(file, contents);
  }

  /**
   * The same slots in a {@link PagedOutBase}, which the caller then holds too. It is null if that
   * would save no memory.
   */
  public @Nullable Base pagedOut() throws IOException {
    BaseFile tail = file.tailFrom(idsAt);
    return tail == null ? null : of(tail);
  }

  /** Whether memory now has room to open bases of that many bytes. */
  public static boolean fits(long bytes) {
    return fits(bytes, 0);
  }

  /** The same, once so much has been freed. */
  public static boolean fits(long bytes, long freedBytes) {
    CopyRoom room = CopyRoom.ofProcess;
    return room.maps() || room.has(bytes, freedBytes);
  }

  BaseFile file() {
    return file;
  }

  public Path path() {
    return file.path();
  }

  @Override
  public Object lineage() {
    return path();
  }

  /** Whether its memory still has its checksum. */
  public boolean isIntact(Cancellation cancellation) {
    return file.isIntact(cancellation);
  }

  /** Deletes its file and lets go of it. Searches that still hold it read on. */
  public void discard() {
    IOUtils.deleteFilesIgnoringExceptions(path());
    release();
  }

  @Override
  public void retain() {
    if (holders.getAndIncrement() <= 0) {
      throw new IllegalStateException(path() + " is closed");
    }
  }

  @Override
  public void release() {
    if (holders.decrementAndGet() == 0) {
      close();
    }
  }

  void close() {
    file.close();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Map<String, TermField> termFields() {
    return terms;
  }

  @Override
  public Map<String, NumberField> numberFields() {
    return numbers;
  }

  @Override
  public Map<String, VectorField> vectorFields() {
    return vectors;
  }

  @Override
  public Map<String, List<Children>> children() {
    return children;
  }

  @Override
  public List<Visibility> roles() {
    return roles;
  }

  @Override
  public long tieBreak(int slot) {
    return Memory.i64(row(slot) + Rows.TIE_BREAK);
  }

  @Override
  public TieLeaders tieLeaders() {
    return tieLeaders;
  }

  @Override
  public long seqNo(int slot) {
    return Memory.i64(row(slot) + Rows.SEQ_NO);
  }

  @Override
  public long primaryTerm(int slot) {
    return Memory.i64(row(slot) + Rows.PRIMARY_TERM);
  }

  @Override
  public long stamp(int slot) {
    return Memory.i64(row(size) + (long) Long.BYTES * slot);
  }

  @Override
  public long digest(int slot) {
    return stamp(size + slot); // The digests follow the stamps.
  }

  @Override
  public long firstSeqNo(int slot) {
    return stamp(2 * size + slot);
  }

  @Override
  public Cohorts cohorts() {
    return cohorts;
  }

  @Override
  public int role(int slot) {
    return Rows.role(row(slot));
  }

  @Override
  public BytesRef id(int slot, BytesRefBuilder buffer) {
    return Rows.id(row(slot), idEntries, buffer);
  }

  private long row(int slot) {
    return rows + (long) Rows.BYTES * slot;
  }

  /** A server is asked for the same few sets of shares over and over. */
  @Override
  public Sight sight(Selection selection) {
    return Sight.of(
        this,
        selection,
        (byCohort, looking) ->
            sights.get(
                byCohort != null ? byCohort : selection.limitedTo(newestGenerations, owners),
                _ -> looking.get()));
  }

  @Override
  public long bytes() {
    return file.bytes();
  }
}
