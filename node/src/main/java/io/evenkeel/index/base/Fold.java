package io.evenkeel.index.base;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.schema.LuceneLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The live listings of some segments, written as one base. Nothing is analysed again: a segment has
 * every listing's terms.
 *
 * @param base which the caller holds
 * @param seating where each of its listings came from
 */
public record Fold(Base base, Seating seating) {
  /**
   * Writes and opens a new file, or leaves none.
   *
   * @param sources with 1 to {@link Segment#MAX_SLOTS} live listings in all
   */
  public static Fold write(
      List<LiveSegment> sources, Layout layout, Path path, Cancellation cancellation)
      throws IOException {
    return write(sources, layout, /* pagedOut= */ false, path, cancellation);
  }

  /** The same, but the new base may be a {@link PagedOutBase}, which is never whole in memory. */
  public static Fold write(
      List<LiveSegment> sources,
      Layout layout,
      boolean pagedOut,
      Path path,
      Cancellation cancellation)
      throws IOException {
    for (LiveSegment source : sources) {
      if (source.segment() instanceof PagedOutBase base) {
        base.pageIn();
        cancellation.check();
      }
    }
    // A fold follows the places in a file unchecked, so damage could stop the process.
    check(sources, cancellation);
    var seating = new Seating(sources, layout, cancellation);
    int level =
        sources.stream().allMatch(live -> live.segment().isGrowing())
            ? Packing.QUICK
            : Packing.THOROUGH;
    try (var out = new FileWriter(path, CopyRoom.ofProcess, level, cancellation)) {
      if (pagedOut) {
        out.keepOnlyTail();
      }
      byte[] table = Contents.CODEC.encode(write(seating, false, out, cancellation));
      // Damage must not pass into a new file, whose checksum would then vouch for it.
      check(sources, cancellation);
      return new Fold(Base.of(out.finish(table)), seating);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  private static void check(List<LiveSegment> sources, Cancellation cancellation)
      throws IOException {
    for (LiveSegment source : sources) {
      if (source.segment() instanceof Base base && !base.isIntact(cancellation)) {
        throw new IOException(base.path() + " is damaged");
      }
    }
  }

  /** Writes the sections of one segment, of listings or of nested objects. */
  static Contents write(
      Seating seating, boolean ofObjects, FileWriter out, Cancellation cancellation)
      throws IOException {
    Set<String> numberNames = names(seating, segment -> segment.numberFields().keySet());
    Set<String> vectorNames = names(seating, segment -> segment.vectorFields().keySet());
    Set<String> termNames = names(seating, segment -> segment.termFields().keySet());
    boolean sparing =
        SparseSlots.suit(ofObjects, numberNames.size() + vectorNames.size() + termNames.size());
    List<Contents.Numbers> numbers = new ArrayList<>();
    for (String name : numberNames) {
      new NumbersWriter(seating, name, cancellation).write(out, sparing).ifPresent(numbers::add);
    }
    List<BaseVectorField.Sections> vectors = new ArrayList<>();
    for (String name : vectorNames) {
      BaseVectorField.write(seating, name, out, sparing).ifPresent(vectors::add);
    }
    List<Contents.Terms> terms = new ArrayList<>();
    termNames.remove(LuceneLayout.ID);
    for (String name : termNames) {
      new TermsWriter(seating, name, sparing, cancellation).write(out).ifPresent(terms::add);
    }
    List<Contents.Nested> nested =
        ChildrenWriter.write(
            seating, names(seating, segment -> segment.children().keySet()), out, cancellation);

    // The ids and rows come last, since a base that is paged out keeps them.
    if (!ofObjects) {
      out.keepRest();
    }
    var ids = new TermsWriter(seating, LuceneLayout.ID, sparing, cancellation);
    ids.write(out).ifPresent(terms::add);
    Map<Visibility, Integer> roles = new LinkedHashMap<>();
    long rowsAt =
        Rows.write(seating, ofObjects, ids.placesOfSoleKeywords(), roles, out, cancellation);
    return new Contents(
        seating.size(), List.copyOf(roles.keySet()), rowsAt, terms, numbers, vectors, nested);
  }

  private static Set<String> names(Seating seating, Function<Segment, Set<String>> fields) {
    Set<String> names = new TreeSet<>();
    seating.sources().forEach(source -> names.addAll(fields.apply(source.segment())));
    return names;
  }
}
