package io.evenkeel.query.script;

import io.evenkeel.query.script.Lexer.Kind;
import io.evenkeel.query.script.Lexer.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a script by recursive descent. See journal/scripts.md for why no library does it. */
final class Parser {
  static final int MOST_DEPTH = 128;

  /** From the loosest to the tightest. */
  private static final List<Set<String>> BINARY =
      List.of(
          Set.of("||"),
          Set.of("&&"),
          Set.of("==", "!="),
          Set.of("<", "<=", ">", ">="),
          Set.of("+", "-"),
          Set.of("*", "/", "%"));

  private static final Set<String> ASSIGNMENTS = Set.of("=", "+=", "-=", "*=", "/=", "%=");

  /** What Painless has, and is refused here by name. */
  private static final Set<String> REFUSED =
      Set.of(
          "for while do break continue new try catch throw this instanceof === !== ==~ =~ -> :: << >> >>> & | ^ ~"
              .split(" "));

  private static final Map<String, Type> TYPES =
      Map.of(
          "int", Type.INT,
          "long", Type.LONG,
          "float", Type.FLOAT,
          "double", Type.DOUBLE,
          "boolean", Type.BOOLEAN,
          "String", Type.STRING,
          "ZonedDateTime", Type.ANY,
          "List", Type.ANY,
          "Map", Type.ANY,
          "def", Type.ANY);

  /**
   * A whole script.
   *
   * @param reassigned the variables that it changes after their declaration
   */
  record Parsed(Syntax.Block body, Set<String> reassigned) {}

  private final List<Token> tokens;
  private final Set<String> reassigned = new HashSet<>();
  private int at;
  private int depth;

  private Parser(String source) {
    tokens = Lexer.tokens(source);
  }

  static Parsed parse(String source) {
    var parser = new Parser(source);
    var statements = new ArrayList<Syntax>();
    do {
      parser.statement(statements);
    } while (parser.peek(0).kind() != Kind.END);
    return new Parsed(new Syntax.Block(statements), parser.reassigned);
  }

  static void checkDepth(int depth) {
    if (depth > MOST_DEPTH) {
      throw new ScriptException("a script may be nested at most " + MOST_DEPTH + " deep");
    }
  }

  private void statement(List<Syntax> out) {
    if (take("if")) {
      expect("(");
      Syntax test = expression();
      expect(")");
      Syntax.Block then = block();
      out.add(new Syntax.If(test, then, take("else") ? block() : new Syntax.Block(List.of())));
      return;
    } else if (take("return")) {
      out.add(new Syntax.Return(peek(0).is(";") || isLast() ? null : expression()));
    } else if (peek(0).kind() == Kind.WORD && peek(1).kind() == Kind.WORD && !peek(0).is("new")) {
      declarations(out);
    } else if (!peek(0).is(";")) {
      out.add(expression());
    }
    if (!isLast()) {
      expect(";");
    }
  }

  private boolean isLast() {
    return peek(0).is("}") || peek(0).kind() == Kind.END;
  }

  private void declarations(List<Syntax> out) {
    Type type = TYPES.get(peek(0).text());
    if (type == null) {
      throw ScriptException.unsupported(peek(REFUSED.contains(peek(1).text()) ? 1 : 0).text());
    }
    at++;
    do {
      String name = word();
      if (peek(0).is("(")) {
        throw new ScriptException("scripts cannot define functions, such as [" + name + "]");
      }
      out.add(new Syntax.Declare(type, name, take("=") ? expression() : null));
    } while (take(","));
  }

  private Syntax.Block block() {
    checkDepth(++depth);
    var statements = new ArrayList<Syntax>();
    if (take("{")) {
      while (!take("}")) {
        statement(statements);
      }
    } else {
      statement(statements);
    }
    depth--;
    return new Syntax.Block(statements);
  }

  private Syntax expression() {
    checkDepth(++depth);
    Syntax result = binary(0);
    if (take("?")) {
      Syntax then = expression();
      expect(":");
      result = new Syntax.Choice(result, then, expression());
    } else if (take("?:")) {
      result = new Syntax.Binary("?:", result, expression());
    } else if (isOneOf(ASSIGNMENTS)) {
      String symbol = tokens.get(at++).text();
      Operator operator = symbol.equals("=") ? null : Operator.of(symbol.substring(0, 1));
      result = assign(result, operator, expression(), false);
    }
    depth--;
    return result;
  }

  private Syntax assign(Syntax target, @Nullable Operator operator, Syntax value, boolean postfix) {
    if (target instanceof Syntax.Name(String name)) {
      reassigned.add(name);
    }
    return new Syntax.Assign(target, operator, value, postfix);
  }

  private Syntax step(Syntax target, String symbol, boolean postfix) {
    return assign(target, Operator.of(symbol.substring(1)), new Syntax.Literal(1), postfix);
  }

  /** Takes the operators of that level and tighter. */
  private Syntax binary(int loosest) {
    Syntax left = unary();
    for (int level = level(); level >= loosest; level = level()) {
      left = new Syntax.Binary(tokens.get(at++).text(), left, binary(level + 1));
    }
    return left;
  }

  private int level() {
    int level = BINARY.size() - 1;
    while (level >= 0 && !isOneOf(BINARY.get(level))) {
      level--;
    }
    return level;
  }

  private Syntax unary() {
    Token first = peek(0);
    if (first.is("-") && peek(1).kind() == Kind.NUMBER) {
      at += 2;
      return new Syntax.Literal(Lexer.number("-" + peek(-1).text()));
    } else if (take("-") || take("+") || take("!")) {
      return new Syntax.Unary(first.text(), operand());
    } else if (take("++") || take("--")) {
      return step(operand(), first.text(), false);
    } else if (first.is("(") && peek(1).kind() == Kind.WORD && peek(2).is(")")) {
      Type type = TYPES.get(peek(1).text());
      if (type != null) {
        at += 3;
        return new Syntax.Cast(type, operand());
      }
    }
    return postfix(primary());
  }

  private Syntax operand() {
    checkDepth(++depth);
    Syntax operand = unary();
    depth--;
    return operand;
  }

  private Syntax postfix(Syntax start) {
    Syntax result = start;
    while (true) {
      Token token = peek(0);
      if (take(".") || take("?.")) {
        String name = word();
        result =
            take("(")
                ? new Syntax.Call(result, name, arguments(), token.is("?."))
                : new Syntax.Property(result, name, token.is("?."));
      } else if (take("[")) {
        result = new Syntax.Element(result, expression());
        expect("]");
      } else {
        return take("++") || take("--") ? step(result, token.text(), true) : result;
      }
    }
  }

  private Syntax primary() {
    Token token = peek(0);
    if (take("(")) {
      Syntax inner = expression();
      expect(")");
      return inner;
    } else if (take("[")) {
      return collection();
    } else if (take("new")) {
      return emptyCollection();
    } else if (token.kind() == Kind.SYMBOL || token.kind() == Kind.END || isOneOf(REFUSED)) {
      throw token.is("/") ? ScriptException.unsupported("/regular expressions/") : unexpected();
    }
    at++;
    if (token.kind() != Kind.WORD) {
      return new Syntax.Literal(
          token.kind() == Kind.STRING ? token.text() : Lexer.number(token.text()));
    }
    return switch (token.text()) {
      case "true", "false" -> new Syntax.Literal(token.is("true"));
      case "null" -> new Syntax.Literal(null);
      default ->
          take("(")
              ? new Syntax.Call(null, token.text(), arguments(), false)
              : new Syntax.Name(token.text());
    };
  }

  private Syntax emptyCollection() {
    String name = word();
    if (!((name.equals("ArrayList") || name.equals("HashMap")) && take("(") && take(")"))) {
      throw ScriptException.unsupported("new " + name);
    }
    return new Syntax.Collection(List.of(), name.equals("HashMap"));
  }

  private Syntax collection() {
    var items = new ArrayList<Syntax>();
    boolean isMap = take(":");
    if (!isMap && !peek(0).is("]")) {
      do {
        items.add(expression());
        isMap |= items.size() == 1 && peek(0).is(":");
        if (isMap) {
          expect(":");
          items.add(expression());
        }
      } while (take(","));
    }
    expect("]");
    return new Syntax.Collection(items, isMap);
  }

  private List<Syntax> arguments() {
    var arguments = new ArrayList<Syntax>();
    if (!take(")")) {
      do {
        arguments.add(expression());
      } while (take(","));
      expect(")");
    }
    return arguments;
  }

  private String word() {
    if (peek(0).kind() != Kind.WORD) {
      throw unexpected();
    }
    return tokens.get(at++).text();
  }

  private Token peek(int ahead) {
    return tokens.get(Math.min(at + ahead, tokens.size() - 1));
  }

  private boolean isOneOf(Set<String> spellings) {
    return peek(0).kind() != Kind.STRING && spellings.contains(peek(0).text());
  }

  private boolean take(String spelling) {
    boolean found = peek(0).is(spelling);
    at += found ? 1 : 0;
    return found;
  }

  private void expect(String spelling) {
    if (!take(spelling)) {
      throw unexpected();
    }
  }

  private ScriptException unexpected() {
    return isOneOf(REFUSED)
        ? ScriptException.unsupported(peek(0).text())
        : new ScriptException(
            "unexpected [%.100s] at offset %d of the script"
                .formatted(peek(0).text(), peek(0).offset()));
  }
}
