package io.evenkeel.index.match;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.script.DocValues;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.query.script.SearchScript;
import io.evenkeel.query.script.SearchScript.Use;
import io.evenkeel.schema.LuceneLayout;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Runs a script on the slots of one segment. */
public final class SegmentScript implements DocValues {
  /** So many expressions, or characters, are a step of the search's budget. */
  private static final int WORK_PER_STEP = 8;

  private final List<Script.Field> fields;
  private final SearchScript script;
  private final SearchScript.Run run;
  private final SearchBudget budget;
  private final @Nullable NumberField[] numbers;
  private final @Nullable Keywords[] keywords;
  private int slot;

  public SegmentScript(Script given, Use use, Segment segment, Scratch scratch) {
    fields = given.fields();
    script = scratch.ready(given, use);
    budget = scratch.budget;
    numbers = new NumberField[fields.size()];
    keywords = new Keywords[fields.size()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = segment.numbers(fields.get(i).name());
      TermField terms = segment.terms(fields.get(i).name());
      keywords[i] =
          terms == null || terms.isText()
              ? null
              : new Keywords(
                  terms,
                  fields.get(i).kind() == Script.Kind.BOOLEAN
                      ? segment.numbers(LuceneLayout.REPEATS + fields.get(i).name())
                      : null);
    }
    run = script.on(this);
  }

  /** The slots for which a script is true. */
  static Clause filter(Script given, Segment segment, Scratch scratch) {
    var script = new SegmentScript(given, Use.FILTER, segment, scratch);
    return new Filter(Clause.MAY_FAIL, 0, scratch) {
      @Override
      protected int keep(int[] slots, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
          slots[kept] = slots[i];
          kept += script.at(slots[i]).test() ? 1 : 0;
        }
        return kept;
      }
    };
  }

  public SearchScript.Run at(int next) {
    slot = next;
    budget.spend(1 + (script.size() + run.takeWork()) / WORK_PER_STEP);
    return run;
  }

  double value(Formula.Scripted formula, int atSlot, float score) {
    double value = at(atSlot).number(score, formula.ofFactor());
    double whole = formula.ofFactor() ? script.join().join(score, value) : value;
    if (!(whole >= 0)) {
      throw new ScriptException(
          "[script_score] must not give negative scores, but gives [" + whole + "]");
    }
    return value;
  }

  @Override
  public int count(int field) {
    NumberField values = numbers[field];
    if (values != null) {
      return values.end(slot) - values.start(slot);
    }
    Keywords texts = keywords[field];
    return texts == null ? 0 : texts.count(slot);
  }

  @Override
  public long number(int field, int index) {
    NumberField values = numbers[field];
    if (values != null) {
      int start = values.start(slot);
      if (index >= 0 && index < values.end(slot) - start) {
        return values.value(start + index);
      }
    }
    throw DocValues.lacking(fields.get(field).name());
  }

  @Override
  public String keyword(int field, int index) {
    Keywords texts = keywords[field];
    if (texts == null || index < 0 || index >= texts.count(slot)) {
      throw DocValues.lacking(fields.get(field).name());
    }
    return texts.sorted(index);
  }

  /** Reads the keywords of one slot at a time. */
  private final class Keywords {
    private static final int SPELLED = 256;

    private final TermField field;
    private final @Nullable NumberField repeats;
    private final TokenBuffer buffer = new TokenBuffer();
    private final BytesRefBuilder bytes = new BytesRefBuilder();

    /** The terms that were spelled last, by the low bits of their numbers. */
    private final int[] knownNumbers = new int[SPELLED];

    private final @Nullable String[] knownTexts = new String[SPELLED];
    private IntsRef tokens = new IntsRef();
    private String @Nullable [] several;
    private int readSlot = -1;

    Keywords(TermField field, @Nullable NumberField repeats) {
      this.field = field;
      this.repeats = repeats;
    }

    int count(int of) {
      if (of != readSlot) {
        readSlot = of;
        tokens = of < field.slots() ? field.tokens(of, buffer) : new IntsRef();
        several = null;
      }
      return tokens.length + (repeats == null ? 0 : repeats.end(of) - repeats.start(of));
    }

    /** Of the slot that was last counted. */
    String sorted(int index) {
      if (tokens.length == 1) {
        return spelled(0);
      } else if (several == null) {
        several = new String[count(readSlot)];
        Arrays.setAll(several, at -> at < tokens.length ? spelled(at) : repeat(at - tokens.length));
        Arrays.sort(several, SortValue::compareText);
      }
      return several[index];
    }

    private String repeat(int index) {
      NumberField values = requireNonNull(repeats);
      return Boolean.toString(values.value(values.start(readSlot) + index) != 0);
    }

    private String spelled(int index) {
      int number = tokens.ints[tokens.offset + index];
      int place = number & (SPELLED - 1);
      String text = knownTexts[place];
      if (text == null || knownNumbers[place] != number) {
        text = field.term(number, bytes).utf8ToString();
        budget.spend(1 + text.length() / WORK_PER_STEP);
        knownNumbers[place] = number;
        knownTexts[place] = text.length() <= SPELLED ? text : null;
      }
      return text;
    }
  }
}
