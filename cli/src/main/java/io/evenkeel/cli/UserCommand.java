package io.evenkeel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.evenkeel.http.Credentials;
import io.evenkeel.http.Json;
import io.evenkeel.http.Role;
import io.evenkeel.http.Scope;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.SettingsAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "user",
    description = {
      "List or change the users in a settings folder.",
      "add: a user with a random password. rotate: a second password for one. retire: drop its earlier passwords. remove: drop the user."
    })
final class UserCommand implements Callable<Integer> {
  enum Action {
    LIST,
    ADD,
    ROTATE,
    RETIRE,
    REMOVE
  }

  @Parameters(index = "0", paramLabel = "list|add|rotate|retire|remove")
  private Action action = Action.LIST;

  @Parameters(index = "1", arity = "0..1", paramLabel = "NAME")
  private String name = "";

  @Option(names = "--dir", required = true, description = "The settings folder, with private/.")
  private Path dir = Path.of("");

  @Option(names = "--role", paramLabel = "read|write|admin", description = "For add.")
  private @Nullable Role role;

  @Option(
      names = "--indexes",
      split = ",",
      paramLabel = "PATTERN",
      description = "For add: gives the user a scope, with only these indexes and aliases.")
  private List<String> indexes = new ArrayList<>();

  @Option(
      names = "--filter",
      paramLabel = "JSON",
      description = "With --indexes: only the listings that match this query.")
  private @Nullable String filter;

  @Option(
      names = "--hide",
      split = ",",
      paramLabel = "FIELD",
      description = "With --indexes: fields that the user can neither read nor write.")
  private List<String> hidden = new ArrayList<>();

  @Option(
      names = "--shared-scores",
      description =
          "With --filter: weigh words by all of the index. It ranks better, but tells how common a word is in others' listings.")
  private boolean sharedScores;

  @Override
  public Integer call() throws IOException {
    var settings = new SettingsAdmin(dir);
    if ((action == Action.ADD) != (role != null)) {
      throw new CommandException("Give --role with add, and only with add.");
    }
    if (action != Action.LIST && !name.matches("[a-z0-9][a-z0-9._@-]{0,63}")) {
      throw new CommandException(
          "Give a name of up to 64 small letters, digits and ._@- that starts with a letter or digit.");
    }
    Scope scope = scope();
    try (var _ = settings.lock()) {
      Credentials users = Credentials.read(settings.folder().users());
      if (action == Action.LIST) {
        var table = new TextTable("USER", "ROLE", "PASSWORDS", "SCOPE");
        users
            .roles()
            .forEach(
                (user, its) ->
                    table.add(
                        user, its.label(), "" + users.passwords(user), shown(users.scopeOf(user))));
        System.out.print(table);
        users.problems().forEach(System.out::println);
      } else {
        change(users, scope, settings);
        Path file = settings.folder().users();
        boolean scoped = scope != null || users.scopeOf(name) != null;
        System.out.println(
            "Copy "
                + (scoped ? Credentials.scopedBeside(file) : file)
                + " to every machine. Nodes read it within a second.");
      }
    }
    return 0;
  }

  private @Nullable Scope scope() {
    if (indexes.isEmpty() && filter == null && hidden.isEmpty() && !sharedScores) {
      return null;
    } else if (action != Action.ADD || role == Role.ADMIN || indexes.isEmpty()) {
      throw new CommandException("A scope needs add, --indexes, and the role read or write.");
    }
    try {
      var scope =
          new Scope(
              name,
              indexes,
              filter == null ? null : Json.parseObject(filter.getBytes(UTF_8)),
              hidden,
              sharedScores);
      if (scope.problem() != null) {
        throw new IllegalArgumentException(scope.problem());
      }
      return scope;
    } catch (ApiException | IllegalArgumentException e) {
      throw new CommandException("Cannot use that scope: " + e.getMessage() + ".");
    }
  }

  private static String shown(@Nullable Scope scope) {
    return scope == null
        ? "-"
        : String.join(",", scope.indexes())
            + (scope.filter() == null ? "" : " where " + scope.filter())
            + (scope.hidden().isEmpty() ? "" : " without " + String.join(",", scope.hidden()))
            + (scope.sharedScores() ? ", shared scores" : "");
  }

  private void change(Credentials users, @Nullable Scope scope, SettingsAdmin settings)
      throws IOException {
    Role known = users.roles().get(name);
    if ((known == null) != (action == Action.ADD)) {
      throw new CommandException(
          known == null
              ? "There is no user " + name + "."
              : "There is a user " + name + " already.");
    }
    if (action != Action.REMOVE && users.isShutOut(name)) {
      throw new CommandException(name + " is shut out, and 'user list' says why. Mend that first.");
    }
    Path file = settings.credentials(name);
    if (action == Action.REMOVE) {
      if (!users.without(name).roles().containsValue(Role.ADMIN)) {
        throw new CommandException(name + " is the last admin; add another first.");
      }
      users.without(name).write(settings.folder().users());
      Files.deleteIfExists(file);
    } else if (action == Action.RETIRE) {
      users.withNewestPasswordOf(name).write(settings.folder().users());
    } else {
      var login =
          Credentials.Login.random(
              name,
              requireNonNull(known == null ? role : known),
              known == null ? scope : users.scopeOf(name));
      // A password that routers take must never be one that nobody has.
      settings.keep(login);
      users.with(login).write(settings.folder().users());
      System.out.println(
          "The password is in "
              + file
              + "."
              + (known == null ? "" : " The earlier one works until 'user retire'."));
    }
  }
}
