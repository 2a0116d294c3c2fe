package io.evenkeel.tools.load;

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
 * further signs. Each row is held back until the next shows whether it ends the listings.
 */
final class Totals {
  private static final Pattern UNIT = Pattern.compile("^\\p{Sc} ?| ?(\\p{Sc}|%|\\p{L}+)$");
  private static final int SIGNS_NEEDED = 3;

  /** The numbers of a column, over some of its rows. */
  private static final class Sum {
    private double total;
    private long count;
    private long nonzero;
    private double first;
    private boolean varies;

    void add(double number) {
      first = count++ == 0 ? number : first;
      varies |= number != first;
      nonzero += number == 0 ? 0 : 1;
      total += number;
    }

    /** Fractions may have been rounded after they were added up. */
    boolean isTotal(BigDecimal number) {
      return isNear(number, total, number.scale() > 0 ? Math.sqrt((double) count) : 0);
    }

    boolean isMean(BigDecimal number) {
      return isNear(number, total / count, 0.5);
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

    /** Those of the row that is held. */
    private final List<@Nullable BigDecimal> numbers = new ArrayList<>();

    Sums(DecimalMark mark) {
      this.mark = mark;
    }

    void hold(List<String> cells) {
      numbers.clear();
      cells.forEach(cell -> numbers.add(cell.length() > Values.SHORT ? null : mark.parse(cell)));
    }

    void addHeld() {
      for (int column = 0; column < numbers.size(); column++) {
        BigDecimal number = numbers.get(column);
        if (number != null) {
          at(all, column).add(number.doubleValue());
          at(group, column).add(number.doubleValue());
        }
      }
    }

    boolean areSummedUp(List<Sum> sums, boolean last, boolean gap) {
      boolean found = false;
      for (int column = 0; column < numbers.size(); column++) {
        Sum sum = at(sums, column);
        BigDecimal number = numbers.get(column);
        if (number != null && sum.count > 0) {
          if (sum.isTotal(number)) {
            found |= sum.nonzero > 1 && sum.signs(number) + (gap ? 2 : 1) >= SIGNS_NEEDED;
          } else if (sum.isMean(number)) {
            found |= sum.varies && last && gap && sum.signs(number) > 1;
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

  /** Two bits a column, which all listings so far have: a value, and one that ends in a digit. */
  private @Nullable BitSet usual;

  private BitSet ofHeld = new BitSet();
  private FileRow.@Nullable Listing held;

  Totals(Consumer<FileRow> sink) {
    this.sink = sink;
  }

  void add(FileRow row, List<String> cells) {
    release(!(row instanceof FileRow.Listing));
    if (row instanceof FileRow.Listing listing) {
      held = listing;
      List<String> bare = cells.stream().map(Totals::withoutUnit).toList();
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
  }

  private void release(boolean last) {
    FileRow.Listing row = held;
    if (row == null) {
      return;
    }
    held = null;
    if (usual != null) {
      ofHeld.and(usual);
    }
    boolean gap = usual != null && !ofHeld.equals(usual);
    if ((last || gap) && readings.stream().anyMatch(sums -> isTotals(sums, last, gap))) {
      endGroup(
          new FileRow.Unreadable(
              row.line(),
              "it sums up the rows above, like a row of totals; remove it from the file, or pass --no-notices if it is a listing"));
    } else {
      usual = ofHeld;
      readings.forEach(Sums::addHeld);
      sink.accept(row);
    }
  }

  private static boolean isTotals(Sums sums, boolean last, boolean gap) {
    return sums.areSummedUp(sums.all, last, gap) || sums.areSummedUp(sums.group, last, gap);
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
