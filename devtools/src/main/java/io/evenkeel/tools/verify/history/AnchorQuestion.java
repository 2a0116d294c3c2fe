package io.evenkeel.tools.verify.history;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A question about the anchors numbered from 0 to {@code anchors - 1}, and its one right answer.
 *
 * @param slice the anchors to match, or {@link #ALL}
 * @param size the hits wanted, highest number first
 * @param faceted whether the matches are also counted by slice
 */
public record AnchorQuestion(int anchors, int slice, int size, boolean faceted, Shape shape) {
  public static final int SLICES = 50;
  public static final int ALL = -1;

  private static final int EARLIER_PAGES = 20;

  /** Ways to ask for the one order, which take different paths through the cluster. */
  public enum Shape {
    PLAIN,
    /** By score first. All anchors tie, unless a score depends on who computed it. */
    SCORED,
    /** With a keyword as the last sort key, which is left to Lucene and travels apart. */
    COSTLY,
    /** From a cursor. */
    PAGED
  }

  /** The first page of all anchors. */
  public static AnchorQuestion highest(int anchors, int size, boolean faceted) {
    return new AnchorQuestion(anchors, ALL, size, faceted, Shape.PLAIN);
  }

  /** Every hit has a lower number than this. */
  public int cursor() {
    return shape == Shape.PAGED ? anchors - EARLIER_PAGES : anchors;
  }

  public static int sliceOf(int anchor) {
    return anchor % SLICES;
  }

  boolean matches(int anchor) {
    return anchor >= 0 && anchor < anchors && (slice == ALL || sliceOf(anchor) == slice);
  }

  boolean mayShow(int anchor) {
    return matches(anchor) && anchor < cursor();
  }

  long total() {
    return matching().count();
  }

  List<Integer> hits() {
    return matching().filter(this::mayShow).limit(size).boxed().toList();
  }

  Map<String, Long> facet() {
    return matching()
        .filter(_ -> faceted)
        .mapToObj(anchor -> Integer.toString(sliceOf(anchor)))
        .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
  }

  private IntStream matching() {
    return IntStream.iterate(anchors - 1, n -> n >= 0, n -> n - 1).filter(this::matches);
  }
}
