package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a table's rows on, but reports one whose numbers are all sums or means of those above it,
 * whatever its label. A listing can be such a row by chance, as id 3 is under 1 and 2, so it takes
 * further signs. Each row is held back until the next shows whether it ends the listings. A first
 * row that sums up those below is known too late to be reported, so the file is refused.
 */
final class Totals {
  private static final Pattern UNIT = Pattern.compile("^\\p{Sc} ?| ?(\\p{Sc}|%|\\p{L}+)$");
  private static final int SIGNS_NEEDED = 3;
  private static final int MOST_LABELS = 2;

  /** The numbers of a column, over some of its rows. */
  private static final class Sum {
    private double total;
    private long count;
    private long nonzero;
    private int decimals;

    void add(BigDecimal number) {
      count++;
      nonzero += number.signum() == 0 ? 0 : 1;
      total += number.doubleValue();
      decimals = Math.max(decimals, number.scale());
    }

    /** Fractions may have been rounded after they were added up. */
    boolean isTotal(BigDecimal number) {
      return isNear(number, total, number.scale() > 0 ? Math.sqrt((double) count) : 0);
    }

    boolean isMean(BigDecimal number) {
      return isNear(number, total / count, 0.5);
    }

    /** A typical listing's number is near the mean too, but has no more decimals than the rest. */
    boolean isFinerThanAll(BigDecimal number) {
      return number.stripTrailingZeros().scale() > decimals;
    }

    /** A small or round number is the sum of a few others more often. */
    int signs(BigDecimal number) {
      return (number.stripTrailingZeros().precision() > 1 ? 1 : 0) + (int) Math.min(2, nonzero / 3);
    }

    private static boolean isNear(BigDecimal number, double value, double lastDigits) {
      return Math.abs(number.doubleValue() - value)
          <= lastDigits * Math.pow(10, -number.scale()) + Math.abs(value) * 1e-12;
    }
  }

  /** The decimal mark is settled only after the rows are read, so each has its own sums. */
  private static final class Sums {
    private final DecimalMark mark;
    private final List<Sum> all = new ArrayList<>();

    /** Since the last row that was no listing, such as a subtotal. */
    private final List<Sum> group = new ArrayList<>();

    private final List<Sum> belowFirst = new ArrayList<>();
    private List<@Nullable BigDecimal> ofFirst = List.of();
    private List<@Nullable BigDecimal> ofHeld = List.of();

    Sums(DecimalMark mark) {
      this.mark = mark;
    }

    void hold(List<String> cells) {
      ofHeld = new ArrayList<>(cells.size());
      cells.forEach(cell -> ofHeld.add(cell.length() > Values.SHORT ? null : mark.parse(cell)));
    }

    void addHeld() {
      List<List<Sum>> sums =
          ofFirst.isEmpty() ? List.of(all, group) : List.of(all, group, belowFirst);
      ofFirst = ofFirst.isEmpty() ? ofHeld : ofFirst;
      for (int column = 0; column < ofHeld.size(); column++) {
        BigDecimal number = ofHeld.get(column);
        for (int i = 0; number != null && i < sums.size(); i++) {
          at(sums.get(i), column).add(number);
        }
      }
    }

    boolean heldSumsUp(boolean last, boolean gap) {
      return sumUp(ofHeld, all, last, gap) || sumUp(ofHeld, group, last, gap);
    }

    boolean firstSumsUp(boolean gap) {
      return sumUp(ofFirst, belowFirst, true, gap);
    }

    private static boolean sumUp(
        List<@Nullable BigDecimal> numbers, List<Sum> sums, boolean atAnEnd, boolean gap) {
      boolean found = false;
      for (int column = 0; column < numbers.size(); column++) {
        Sum sum = at(sums, column);
        BigDecimal number = numbers.get(column);
        if (number != null && sum.count > 0) {
          if (sum.isTotal(number)) {
            found |= sum.nonzero > 1 && sum.signs(number) + (gap ? 2 : 1) >= SIGNS_NEEDED;
          } else if (sum.isMean(number)) {
            found |= sum.isFinerThanAll(number) && atAnEnd && gap && sum.signs(number) > 1;
          } else {
            return false;
          }
        }
      }
      return found;
    }

    private static Sum at(List<Sum> sums, int column) {
      while (sums.size() <= column) {
        sums.add(new Sum());
      }
      return sums.get(column);
    }
  }

  private final Consumer<FileRow> sink;
  private final List<Sums> readings = Stream.of(DecimalMark.values()).map(Sums::new).toList();

  // Two bits a column: that a row has a value there, and one that ends in a digit.
  private BitSet ofHeld = new BitSet();
  private BitSet ofFirst = new BitSet();
  private @Nullable BitSet ofAllOthers;

  private List<String> heldCells = List.of();
  private List<String> firstCells = List.of();
  private long firstLine;
  private FileRow.@Nullable Listing held;

  Totals(Consumer<FileRow> sink) {
    this.sink = sink;
  }

  void add(FileRow row, List<String> cells) {
    release(!(row instanceof FileRow.Listing));
    if (row instanceof FileRow.Listing listing) {
      held = listing;
      List<String> bare = cells.stream().map(Totals::withoutUnit).toList();
      heldCells = bare;
      readings.forEach(sums -> sums.hold(bare));
      ofHeld = new BitSet();
      for (int column = 0; column < bare.size(); column++) {
        ofHeld.set(2 * column, !Values.isPlaceholder(bare.get(column)));
        ofHeld.set(2 * column + 1, endsInDigit(bare.get(column)));
      }
    } else {
      endGroup(row);
    }
  }

  /** Call it after the last row. */
  void finish() {
    release(true);
    boolean gap = ofAllOthers != null && !both(ofAllOthers, ofFirst).equals(ofAllOthers);
    if (readings.stream().anyMatch(sums -> sums.firstSumsUp(gap)) && hasOnlyLabels(firstCells)) {
      throw new CommandException(
          "Line %d sums up the rows below, like a row of totals; remove it from the file, or pass --no-notices if it is a listing."
              .formatted(firstLine));
    }
  }

  private void release(boolean last) {
    FileRow.Listing row = held;
    if (row == null) {
      return;
    }
    held = null;
    BitSet usual = both(ofFirst, ofAllOthers);
    boolean gap = !both(usual, ofHeld).equals(usual);
    if ((last || gap)
        && readings.stream().anyMatch(sums -> sums.heldSumsUp(last, gap))
        && hasOnlyLabels(heldCells)) {
      endGroup(
          new FileRow.Unreadable(
              row.line(),
              "it sums up the rows above, like a row of totals; remove it from the file, or pass --no-notices if it is a listing"));
      return;
    }
    if (firstLine == 0) {
      firstLine = row.line();
      firstCells = heldCells;
      ofFirst = ofHeld;
    } else {
      ofAllOthers = both(ofHeld, ofAllOthers);
    }
    readings.forEach(Sums::addHeld);
    sink.accept(row);
  }

  /** A row with more texts, or with an id or a date of its own, is a listing. */
  private static boolean hasOnlyLabels(List<String> cells) {
    List<String> texts =
        cells.stream()
            .filter(cell -> !Values.isPlaceholder(cell))
            .filter(cell -> cell.length() > Values.SHORT || DecimalMark.parseEither(cell) == null)
            .toList();
    return texts.size() <= MOST_LABELS && texts.stream().noneMatch(Totals::endsInDigit);
  }

  private static BitSet both(BitSet bits, @Nullable BitSet others) {
    var both = (BitSet) bits.clone();
    both.and(others == null ? bits : others);
    return both;
  }

  private void endGroup(FileRow row) {
    readings.forEach(sums -> sums.group.clear());
    sink.accept(row);
  }

  private static String withoutUnit(String cell) {
    boolean plain =
        cell.isEmpty()
            || cell.length() > Values.SHORT
            || (Character.isDigit(cell.charAt(0)) && endsInDigit(cell));
    return !plain && Values.isAmount(cell) ? UNIT.matcher(cell).replaceAll("") : cell;
  }

  private static boolean endsInDigit(String cell) {
    return !cell.isEmpty() && Character.isDigit(cell.charAt(cell.length() - 1));
  }
}
