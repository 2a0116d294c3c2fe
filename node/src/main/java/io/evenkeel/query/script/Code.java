package io.evenkeel.query.script;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An expression that is ready to run. {@link #value} says what it means. The other methods give the
 * same without boxing, where its type allows.
 */
abstract class Code {
  final Type type;

  /** Whether Painless takes it for a {@code def}, so that {@code ?:} does not promote it. */
  final boolean dynamic;

  Code(Type type, boolean dynamic) {
    this.type = type;
    this.dynamic = dynamic;
  }

  abstract @Nullable Object value(Frame frame);

  long whole(Frame frame) {
    return Values.number(value(frame)).longValue();
  }

  double real(Frame frame) {
    return Values.number(value(frame)).doubleValue();
  }

  boolean test(Frame frame) {
    return Values.as(Boolean.class, value(frame), "a boolean");
  }

  Range range(Ranges ranges) {
    return ranges.doubt();
  }

  /** The range of {@link #real}, which fails for what is no number. */
  final Range realRange(Ranges ranges) {
    return type.isNumber() ? range(ranges) : ranges.doubt();
  }

  /** The range of {@link #test}. */
  final Range testRange(Ranges ranges) {
    return type == Type.BOOLEAN ? range(ranges) : ranges.doubt();
  }

  /** Code of which nothing is known before it runs. */
  static Code of(Function<Frame, @Nullable Object> value) {
    return new Code(Type.ANY, true) {
      @Override
      @Nullable Object value(Frame frame) {
        return value.apply(frame);
      }
    };
  }

  /** An int or a long. */
  abstract static class Whole extends Code {
    Whole(Type type, boolean dynamic) {
      super(type, dynamic);
    }

    @Override
    abstract long whole(Frame frame);

    @Override
    final Object value(Frame frame) {
      return type.cast(whole(frame));
    }

    @Override
    final double real(Frame frame) {
      return (double) whole(frame);
    }
  }

  /** A float or a double. */
  abstract static class Real extends Code {
    Real(Type type, boolean dynamic) {
      super(type, dynamic);
    }

    @Override
    abstract double real(Frame frame);

    @Override
    final Object value(Frame frame) {
      return type.cast(real(frame));
    }
  }

  /** A boolean. */
  abstract static class Truth extends Code {
    Truth() {
      super(Type.BOOLEAN, false);
    }

    @Override
    abstract boolean test(Frame frame);

    @Override
    final Object value(Frame frame) {
      return test(frame);
    }
  }

  /** What is the same for every listing. */
  static final class Constant extends Code {
    final @Nullable Object value;
    private final boolean isNumber;
    private final long whole;
    private final double real;

    Constant(@Nullable Object value, boolean dynamic) {
      super(Type.of(value), dynamic);
      this.value = value;
      isNumber = value instanceof Number;
      whole = value instanceof Number number ? number.longValue() : 0;
      real = value instanceof Number number ? number.doubleValue() : 0;
    }

    @Override
    @Nullable Object value(Frame frame) {
      return value;
    }

    @Override
    long whole(Frame frame) {
      return isNumber ? whole : super.whole(frame);
    }

    @Override
    double real(Frame frame) {
      return isNumber ? real : super.real(frame);
    }

    @Override
    Range range(Ranges ranges) {
      if (value instanceof Boolean truth) {
        return truth ? Range.TRUE : Range.FALSE;
      }
      return isNumber ? ranges.narrowed(Range.of(real), type) : Range.EITHER;
    }
  }
}
