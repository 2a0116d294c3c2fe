package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns one script's syntax into code. What is the same for every listing is worked out at once.
 */
final class Translator {
  private static final int MOST_TABLES = 8;

  /** A leader may translate an update's script, and what is not folded is paid for by the run. */
  private static final int MOST_FOLDED_IN_UPDATE = 2 << 10;

  private static final Code NULL = new Code.Constant(null, false);

  private final Type returned;
  private final @Nullable DocFields doc;
  private final Frame forConstants;
  private Map<String, Code> names = new HashMap<>();
  private Set<String> reassigned = Set.of();
  private int variables;
  private int depth;
  private int size;
  private int tables;
  private long tableBytes;

  /** A search's script has a {@code doc}. It changes no list or map, since threads share them. */
  Translator(Type returned, @Nullable DocFields doc) {
    this.returned = returned;
    this.doc = doc;
    forConstants =
        new Frame(0, DocValues.NONE, doc == null ? MOST_FOLDED_IN_UPDATE : SearchScript.MOST_WORK);
  }

  void define(String name, Code code) {
    if (names.put(name, code) != null) {
      throw new ScriptException("the variable [" + name + "] is already defined");
    }
  }

  /** Defines one whose value is in the frame's {@code objects}, and returns its place. */
  int defineVariable(String name) {
    define(name, new Variable(variables, Type.ANY, true));
    return variables++;
  }

  int variables() {
    return variables;
  }

  /** How many expressions it has translated. */
  int size() {
    return size;
  }

  /** About the memory of the constants that it has made. */
  long foldedBytes() {
    return Character.BYTES * Math.min(forConstants.work, SearchScript.MOST_WORK) + tableBytes;
  }

  Statement translate(Parser.Parsed script) {
    reassigned = script.reassigned();
    return ScriptException.guarding(() -> block(script.body(), true));
  }

  /** The last statement of a script is also what it returns. */
  private Statement block(Syntax.Block block, boolean isLast) {
    Map<String, Code> outer = names;
    names = new HashMap<>(outer);
    var statements = new ArrayList<Statement>();
    List<Syntax> given = block.statements();
    for (int i = 0; i < given.size(); i++) {
      Statement statement = statement(given.get(i), isLast && i == given.size() - 1);
      if (statement != null) {
        statements.add(statement);
      }
    }
    names = outer;
    return statements.size() == 1 ? statements.getFirst() : new Statement.Sequence(statements);
  }

  private @Nullable Statement statement(Syntax syntax, boolean isLast) {
    return switch (syntax) {
      case Syntax.If s ->
          new Statement.Branch(
              code(s.test()), block(s.then(), isLast), block(s.otherwise(), isLast));
      case Syntax.Return s -> returning(s.value() == null ? NULL : converted(s.value()));
      case Syntax.Declare s -> declare(s);
      case Syntax.Assign s when s.target() instanceof Syntax.Name && !isLast -> store(s);
      case Syntax.Assign _, Syntax.Call _ when !isLast -> new Statement.Effect(code(syntax));
      default -> {
        if (!isLast) {
          throw new ScriptException("the result of a statement is not used");
        }
        yield returning(converted(syntax));
      }
    };
  }

  private Statement returning(Code value) {
    if (returned != Type.ANY
        && value.type != Type.ANY
        && !value.dynamic
        && (returned == Type.DOUBLE ? !value.type.isNumber() : value.type != returned)) {
      throw new ScriptException(
          "the script must return a [%s], but returns a [%s]"
              .formatted(returned.label(), value.type.label()));
    }
    return new Statement.Yield(value, returned);
  }

  private @Nullable Statement declare(Syntax.Declare declare) {
    Type type = declare.type();
    Code value =
        declare.value() != null
            ? converted(declare.value())
            : new Code.Constant(type.isNumber() ? 0 : type == Type.BOOLEAN ? false : null, false);
    boolean isFixed = !reassigned.contains(declare.name());
    if (type != Type.ANY || !isField(value)) {
      value = folded(Arithmetic.assigned(type, value), List.of(value));
    }
    if (isFixed && (value instanceof Code.Constant || isField(value))) {
      define(declare.name(), value);
      return null;
    }
    Type known = isFixed && value.type != Type.TIME && value.type != Type.POINT ? value.type : type;
    var variable = new Variable(variables++, known, type == Type.ANY);
    define(declare.name(), variable);
    return new Statement.Store(variable, value);
  }

  private static boolean isField(Code code) {
    return code instanceof DocFields.Field || code instanceof DocFields.Unreadable;
  }

  private Statement.Store store(Syntax.Assign assign) {
    if (!(code(assign.target()) instanceof Variable variable)) {
      throw new ScriptException("only a variable of the script's own can be assigned to");
    }
    Operator operator = assign.operator();
    Code value = code(assign.value(), operator == null);
    if (operator == null) {
      return new Statement.Store(variable, Arithmetic.assigned(variable.type, value));
    }
    return new Statement.Store(
        variable,
        variable.type == Type.ANY
            ? Code.of(frame -> compound(operator, variable.value(frame), value, frame))
            : Arithmetic.cast(variable.type, Arithmetic.binary(operator, variable, value)));
  }

  /** As in Java, a number keeps its type: an int plus 0.5 is the same int. */
  private static Object compound(
      Operator operator, @Nullable Object before, Code operand, Frame frame) {
    Object after = Values.combined(operator, before, operand.value(frame), frame);
    return before instanceof Number ? Type.of(before).cast(Values.number(after)) : after;
  }

  private Code code(Syntax syntax) {
    return code(syntax, false);
  }

  /** What goes where Painless knows the type. It then converts each branch of a choice alone. */
  private Code converted(Syntax syntax) {
    return code(syntax, true);
  }

  private Code code(Syntax syntax, boolean isConverted) {
    Parser.checkDepth(++depth);
    size++;
    Code code =
        switch (syntax) {
          case Syntax.Literal s -> new Code.Constant(s.value(), false);
          case Syntax.Name s -> named(s.name());
          case Syntax.Property s -> property(s);
          case Syntax.Element s -> element(s);
          case Syntax.Call s -> call(s);
          case Syntax.Unary s -> unary(s.operator(), code(s.operand()));
          case Syntax.Binary s ->
              binary(
                  s.operator(),
                  code(s.left()),
                  code(s.right(), isConverted && s.operator().equals("?:")));
          case Syntax.Choice s -> {
            List<Code> parts = codes(List.of(s.test(), s.then(), s.otherwise()), isConverted);
            yield folded(
                Logic.choice(parts.get(0), parts.get(1), parts.get(2), !isConverted), parts);
          }
          case Syntax.Cast s -> {
            Code operand = converted(s.operand());
            yield folded(Arithmetic.cast(s.type(), operand), List.of(operand));
          }
          case Syntax.Assign s -> assign(s);
          case Syntax.Collection s -> collection(codes(s.items(), true), s.isMap());
          case Syntax.Declare _, Syntax.If _, Syntax.Return _, Syntax.Block _ ->
              throw new IllegalArgumentException("a statement is no expression");
        };
    depth--;
    return code;
  }

  private List<Code> codes(List<Syntax> all, boolean areConverted) {
    var codes = new ArrayList<Code>(all.size());
    for (Syntax each : all) {
      codes.add(code(each, areConverted));
    }
    return codes;
  }

  /** What fails is left as it is, since the script may never reach it. */
  private Code folded(Code code, List<Code> operands) {
    try {
      return operands.stream().allMatch(Code.Constant.class::isInstance)
          ? new Code.Constant(code.value(forConstants), code.dynamic)
          : code;
    } catch (ScriptException _) {
      return code;
    }
  }

  private Code named(String name) {
    Code code = names.get(name);
    if (code == null) {
      throw new ScriptException("this script cannot use [%.100s] here".formatted(name));
    }
    return code;
  }

  /** The fields, if the syntax is the name {@code doc}. */
  private @Nullable DocFields asDoc(@Nullable Syntax syntax) {
    return syntax instanceof Syntax.Name(String name) && name.equals("doc") ? doc : null;
  }

  /** The dotted name of a class or of its member, or null if the syntax is anything else. */
  private @Nullable String asClass(@Nullable Syntax syntax) {
    var path = new StringBuilder();
    Syntax first = syntax;
    for (; first instanceof Syntax.Property property; first = property.of()) {
      path.insert(0, "." + property.name());
    }
    return first instanceof Syntax.Name(String name)
            && !names.containsKey(name)
            && asDoc(first) == null
        ? name + path
        : null;
  }

  private Code property(Syntax.Property syntax) {
    DocFields fields = asDoc(syntax.of());
    String constant = asClass(syntax);
    if (fields != null) {
      return fields.field(new Code.Constant(syntax.name(), false));
    } else if (constant != null) {
      return Functions.constant(constant);
    }
    Code of = code(syntax.of());
    if (doc != null && syntax.name().equals("_source") && of.equals(names.get("params"))) {
      throw ScriptException.unsupported("params._source");
    }
    Code direct = direct(of, Methods.getterOf(syntax.name()), List.of());
    return direct != null
        ? direct
        : folded(Methods.property(of, syntax.name(), syntax.nullSafe()), List.of(of));
  }

  /** A method of a field or of its date, which needs no object. Null for any other. */
  private static @Nullable Code direct(Code on, String method, List<Code> arguments) {
    return switch (on) {
      case DocFields.Field field -> field.call(method, arguments);
      case DocFields.Unreadable _ -> on;
      default -> on.type == Type.TIME && arguments.isEmpty() ? DocFields.ofTime(on, method) : null;
    };
  }

  private Code element(Syntax.Element syntax) {
    DocFields fields = asDoc(syntax.of());
    if (fields != null) {
      return fields.field(code(syntax.key()));
    } else if (syntax.key() instanceof Syntax.Literal(String key) && key.equals("_source")) {
      return property(new Syntax.Property(syntax.of(), key, false));
    }
    Code of = code(syntax.of());
    Code key = code(syntax.key());
    Code direct = direct(of, "get", List.of(key));
    return direct != null
        ? direct
        : folded(
            Code.of(frame -> Methods.element(of.value(frame), key.value(frame), frame)),
            List.of(of, key));
  }

  private Code call(Syntax.Call syntax) {
    String name = syntax.name();
    DocFields fields = asDoc(syntax.on());
    String owner = asClass(syntax.on());
    List<Code> arguments =
        codes(
            syntax.arguments(),
            owner != null || syntax.on() == null || syntax.on().equals(new Syntax.Name("params")));
    if (syntax.on() == null || owner != null) {
      return folded(
          Functions.call(owner == null ? name : owner + "." + name, arguments), arguments);
    } else if (fields != null) {
      return switch (name + "/" + arguments.size()) {
        case "containsKey/1" -> fields.containsKey(arguments.getFirst());
        case "get/1" -> fields.field(arguments.getFirst());
        default -> throw ScriptException.unsupported("doc." + name);
      };
    } else if (Methods.changesItsValue(name)) {
      requireUpdate(name);
    }
    Code on = code(syntax.on());
    Code direct =
        name.equals("getOrDefault") && arguments.size() == 2
            ? numberTable(on, arguments)
            : direct(on, name, arguments);
    if (direct != null) {
      return direct;
    }
    var operands = new ArrayList<>(arguments);
    operands.add(on);
    return folded(Methods.call(on, name, arguments, syntax.nullSafe()), operands);
  }

  /** A table is a copy of its map, which a script could name a thousand times. */
  private @Nullable Code numberTable(Code map, List<Code> arguments) {
    NumberTable table =
        ++tables > MOST_TABLES ? null : NumberTable.of(map, arguments.get(0), arguments.get(1));
    tableBytes += table == null ? 0 : table.bytes();
    return table;
  }

  private void requireUpdate(String what) {
    if (doc != null) {
      throw new ScriptException(
          "a search's script cannot change a list or a map, as [" + what + "] does");
    }
  }

  private Code unary(String operator, Code operand) {
    return folded(
        operator.equals("!")
            ? Logic.not(operand)
            : Arithmetic.signed(operator.equals("-") ? -1 : 1, operand),
        List.of(operand));
  }

  private Code binary(String operator, Code left, Code right) {
    Comparison comparison = Comparison.of(operator);
    Code code =
        switch (operator) {
          case "&&" -> Logic.and(left, right);
          case "||" -> Logic.or(left, right);
          case "?:" -> Logic.orElse(left, right);
          default ->
              comparison != null
                  ? Logic.compare(comparison, left, right)
                  : Arithmetic.binary(Operator.of(operator), left, right);
        };
    return folded(code, List.of(left, right));
  }

  private Code assign(Syntax.Assign syntax) {
    return switch (syntax.target()) {
      case Syntax.Property target ->
          assign(code(target.of()), new Code.Constant(target.name(), false), syntax);
      case Syntax.Element target -> assign(code(target.of()), code(target.key()), syntax);
      default -> {
        Statement.Store store = store(syntax);
        Variable variable = store.variable();
        yield new Code(variable.type, variable.dynamic) {
          @Override
          @Nullable Object value(Frame frame) {
            Object before = variable.value(frame);
            store.run(frame);
            return syntax.postfix() ? before : variable.value(frame);
          }
        };
      }
    };
  }

  private Code assign(Code of, Code key, Syntax.Assign syntax) {
    requireUpdate("=");
    Operator operator = syntax.operator();
    Code value = code(syntax.value());
    return Code.of(
        frame -> {
          Object holder = of.value(frame);
          Object place = key.value(frame);
          Object before = operator == null ? null : Methods.element(holder, place, frame);
          Object after =
              operator == null ? value.value(frame) : compound(operator, before, value, frame);
          Methods.setElement(holder, place, after, frame);
          return syntax.postfix() ? before : after;
        });
  }

  private Code collection(List<Code> items, boolean isMap) {
    Code code =
        Code.of(
            frame -> {
              JsonNodeFactory nodes = JsonNodeFactory.instance;
              JsonNode made = isMap ? nodes.objectNode() : nodes.arrayNode();
              for (int i = 0; i < items.size(); i += isMap ? 2 : 1) {
                Object item = items.get(i).value(frame);
                if (made instanceof ArrayNode list) {
                  list.add(frame.stored(item, list));
                } else {
                  Methods.setElement(made, item, items.get(i + 1).value(frame), frame);
                }
              }
              return made;
            });
    return doc == null ? code : folded(code, items); // An update may change it.
  }
}
