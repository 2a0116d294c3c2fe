package io.evenkeel.query.script;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that is ready to run. */
sealed interface Statement {
  /** Returns whether the script has returned. */
  boolean run(Frame frame);

  /** Runs on ranges, and returns whether the script has surely returned. */
  boolean run(Ranges ranges);

  /** One after another. */
  record Sequence(List<Statement> statements) implements Statement {
    @Override
    public boolean run(Frame frame) {
      for (int i = 0; i < statements.size(); i++) {
        if (statements.get(i).run(frame)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean run(Ranges ranges) {
      return statements.stream().anyMatch(each -> each.run(ranges));
    }
  }

  /** One or the other. */
  record Branch(Code test, Statement then, Statement otherwise) implements Statement {
    @Override
    public boolean run(Frame frame) {
      return (test.test(frame) ? then : otherwise).run(frame);
    }

    @Override
    public boolean run(Ranges ranges) {
      Range truth = test.testRange(ranges);
      if (!truth.mayBeTrue() || !truth.mayBeFalse()) {
        return (truth.mayBeTrue() ? then : otherwise).run(ranges);
      }
      @Nullable Range[] before = ranges.variables.clone();
      boolean returned = then.run(ranges);
      @Nullable Range[] afterThen = ranges.variables;
      ranges.variables = before;
      returned &= otherwise.run(ranges);
      for (int i = 0; i < afterThen.length; i++) {
        Range one = afterThen[i];
        Range other = ranges.variables[i];
        if (one != null && other != null) {
          ranges.variables[i] = one.union(other);
        }
      }
      return returned;
    }
  }

  /** Sets a variable. */
  record Store(Variable variable, Code value) implements Statement {
    @Override
    public boolean run(Frame frame) {
      variable.set(value, frame);
      return false;
    }

    @Override
    public boolean run(Ranges ranges) {
      variable.set(value, ranges);
      return false;
    }
  }

  /** Runs code for what it changes. */
  record Effect(Code code) implements Statement {
    @Override
    public boolean run(Frame frame) {
      code.value(frame);
      return false;
    }

    @Override
    public boolean run(Ranges ranges) {
      ranges.doubt();
      return false;
    }
  }

  /** Ends the script with a value of the type that its place asks for. */
  record Yield(Code value, Type type) implements Statement {
    @Override
    public boolean run(Frame frame) {
      switch (type) {
        case DOUBLE -> frame.number = value.real(frame);
        case BOOLEAN -> frame.result = value.test(frame);
        default -> frame.result = value.value(frame);
      }
      return true;
    }

    @Override
    public boolean run(Ranges ranges) {
      ranges.returns(value.realRange(ranges));
      return true;
    }
  }
}
