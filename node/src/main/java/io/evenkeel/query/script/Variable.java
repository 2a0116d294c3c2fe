package io.evenkeel.query.script;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A variable of a script. As code, it reads itself. */
final class Variable extends Code {
  private final int place;
  private final boolean isWhole;
  private final boolean isReal;

  Variable(int place, Type type, boolean dynamic) {
    super(type, dynamic);
    this.place = place;
    isWhole = type.isWhole();
    isReal = !isWhole && type.isPrimitiveNumber();
  }

  /** The value must be of its type. */
  void set(Code value, Frame frame) {
    if (isWhole) {
      frame.wholes[place] = value.whole(frame);
    } else if (isReal) {
      frame.reals[place] = value.real(frame);
    } else {
      frame.objects[place] = value.value(frame);
    }
  }

  void set(Code value, Ranges ranges) {
    Range range = value.range(ranges);
    ranges.variables[place] = range;
  }

  @Override
  @Nullable Object value(Frame frame) {
    if (isWhole) {
      return type.cast(frame.wholes[place]);
    }
    return isReal ? type.cast(frame.reals[place]) : frame.objects[place];
  }

  @Override
  long whole(Frame frame) {
    return isWhole ? frame.wholes[place] : super.whole(frame);
  }

  @Override
  double real(Frame frame) {
    return isReal ? frame.reals[place] : isWhole ? (double) frame.wholes[place] : super.real(frame);
  }

  @Override
  Range range(Ranges ranges) {
    return Objects.requireNonNull(ranges.variables[place]);
  }
}
