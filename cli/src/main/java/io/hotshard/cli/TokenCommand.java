package io.hotshard.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.Token;
import io.hotshard.server.access.TokenManager;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Creates, lists, rotates and revokes tokens.",
        subcommands = {
            TokenCommand.Create.class,
            TokenCommand.ListAll.class,
            TokenCommand.Rotate.class,
            TokenCommand.Revoke.class
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class TokenCommand {
    record SecretOutput(String name, String token, List<Integer> unreachableNodeIds) {}

    record TokenOutput(String name, String scope, List<String> functions, List<String> tables, boolean rotating) {}

    record ListOutput(List<TokenOutput> tokens) {}

    abstract static class SecretCommand extends ClusterCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        String name;

        @Option(names = "--json", description = "Prints JSON, with the secret in 'token'.")
        private boolean json;

        final int printSecret(TokenManager.IssuedSecret issued) throws IOException {
            SecretOutput output = new SecretOutput(name, issued.secret(), issued.pendingNodeIds());
            return reportChange(
                    json ? new ObjectMapper().writeValueAsString(output) : issued.secret(), issued.pendingNodeIds());
        }
    }

    @Command(name = "create", description = "Creates a token, and prints its secret. The cluster stores only a hash.")
    static final class Create extends SecretCommand {
        @Option(
                names = "--scope",
                required = true,
                paramLabel = "SCOPE",
                description = "One of ${COMPLETION-CANDIDATES}.")
        private Scope scope;

        @Option(
                names = "--functions",
                split = ",",
                paramLabel = "NAME",
                description = "Limits a read or write token to these functions.")
        private @Nullable List<String> functions;

        @Option(
                names = "--tables",
                split = ",",
                paramLabel = "NAME",
                description = "Limits an export token to these tables.")
        private @Nullable List<String> tables;

        @Override
        public Integer call() throws IOException {
            if ((functions != null && functions.isEmpty()) || (tables != null && tables.isEmpty())) {
                throw createUsageError("--functions and --tables need at least one name");
            }
            return printSecret(new TokenManager(readClusterFile())
                    .createToken(
                            name,
                            scope,
                            Objects.requireNonNullElse(functions, List.of()),
                            Objects.requireNonNullElse(tables, List.of())));
        }
    }

    @Command(name = "list", description = "Lists the tokens, without their secrets.")
    static final class ListAll extends ClusterCommand {
        private static final String ROW = "%-24s %-8s %-8s %s";

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            List<Token> tokens = new TokenManager(readClusterFile()).listTokens();
            if (json) {
                printJson(new ListOutput(tokens.stream()
                        .map(token -> new TokenOutput(
                                token.name(),
                                token.scope().toString(),
                                token.functions(),
                                token.tables(),
                                token.secretHashes().size() > 1))
                        .toList()));
                return SUCCESS;
            }
            getOutput().println(ROW.formatted("NAME", "SCOPE", "SECRETS", "LIMITED TO"));
            for (Token token : tokens) {
                List<String> limits = token.functions().isEmpty() ? token.tables() : token.functions();
                getOutput()
                        .println(ROW.formatted(
                                token.name(),
                                token.scope(),
                                token.secretHashes().size(),
                                limits.isEmpty() ? "-" : String.join(",", limits)));
            }
            return SUCCESS;
        }
    }

    @Command(name = "rotate", description = "Gives a token a further secret, and prints it.")
    static final class Rotate extends SecretCommand {
        @Option(
                names = "--finish",
                description = "Removes all but the newest secret instead, and closes their connections.")
        private boolean finish;

        @Override
        public Integer call() throws IOException {
            TokenManager tokens = new TokenManager(readClusterFile());
            return finish
                    ? reportChange("Token " + name + " has only its newest secret.", tokens.finishRotation(name))
                    : printSecret(tokens.startRotation(name));
        }
    }

    @Command(name = "revoke", description = "Removes a token, and closes its connections.")
    static final class Revoke extends ClusterCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name;

        @Override
        public Integer call() throws IOException {
            return reportChange("Revoked token " + name + ".", new TokenManager(readClusterFile()).revokeToken(name));
        }
    }
}
