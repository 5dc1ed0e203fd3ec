package io.hotshard.server.access;

import io.hotshard.api.schema.Schema;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Changes the tokens of a running cluster. Methods block until all live nodes have applied the change. */
public final class TokenManager {
    /** secret is shown only once. pendingNodeIds are the nodes that have yet to learn it. */
    public record IssuedSecret(String secret, List<Integer> pendingNodeIds) {}

    private final ClusterFile cluster;
    private final AdminClient admin;

    public TokenManager(ClusterFile cluster) {
        this.cluster = cluster;
        this.admin = new AdminClient(cluster);
    }

    public List<Token> listTokens() throws IOException {
        return TokenList.readTokens(admin.getClusterState()).tokens();
    }

    /** functions and tables are empty for a token without such a limit. */
    public IssuedSecret createToken(String name, Scope scope, List<String> functions, List<String> tables)
            throws IOException {
        if (!functions.isEmpty() && scope != Scope.READ && scope != Scope.WRITE) {
            throw new IllegalArgumentException("--functions needs the scope read or write, not " + scope);
        }
        if (!tables.isEmpty() && scope != Scope.EXPORT) {
            throw new IllegalArgumentException("--tables needs the scope export, not " + scope);
        }
        if (!functions.isEmpty() || !tables.isEmpty()) {
            Schema schema = Deployer.fetchSchema(cluster);
            requireNames(
                    "function",
                    functions,
                    schema.functions().stream()
                            .filter(function -> !function.internal() && (function.readOnly() || scope == Scope.WRITE))
                            .map(Schema.FunctionSchema::name)
                            .toList());
            requireNames(
                    "table",
                    tables,
                    schema.tables().stream().map(Schema.TableSchema::name).toList());
        }
        String secret = Credentials.generateSecret();
        Token token = new Token(name, scope, functions, tables, List.of(Token.hashSecret(secret)));
        return new IssuedSecret(secret, updateTokens(tokens -> tokens.addToken(token)));
    }

    public IssuedSecret startRotation(String name) throws IOException {
        String secret = Credentials.generateSecret();
        return new IssuedSecret(secret, updateTokens(tokens -> tokens.startRotation(name, Token.hashSecret(secret))));
    }

    /** Returns the nodes that still accept the older secrets. */
    public List<Integer> finishRotation(String name) throws IOException {
        return updateTokens(tokens -> tokens.finishRotation(name));
    }

    /**
     * Returns the nodes that still accept the token. An unknown name can be misspelled, or that of an interrupted revocation.
     * So it throws IllegalArgumentException, but only after the same wait for the nodes.
     */
    public List<Integer> revokeToken(String name) throws IOException {
        Set<String> knownNames = new TreeSet<>();
        List<Integer> pendingNodeIds = updateTokens(tokens -> {
            knownNames.addAll(tokens.listNames());
            return tokens.removeToken(name);
        });
        if (!knownNames.contains(name)) {
            throw new IllegalArgumentException("token '" + name + "' is not one of " + knownNames
                    + "; if an earlier command has revoked it, "
                    + (pendingNodeIds.isEmpty()
                            ? "no node accepts it"
                            : "nodes " + pendingNodeIds + " can still accept it"));
        }
        return pendingNodeIds;
    }

    /** No command can remove its own secret, so an admin token always remains, and somebody has its secret. */
    private List<Integer> updateTokens(UnaryOperator<TokenList> change) throws IOException {
        String secretHash = Token.hashSecret(cluster.getPrivilegedToken());
        return new SettingUpdater(admin).updateSetting(TokenList.SETTING_NAME, state -> {
            TokenList tokens = TokenList.readTokens(state);
            TokenList changed = change.apply(tokens);
            if (!changed.containsSecret(
                    tokens.containsSecret(secretHash) ? secretHash : TokenList.INITIAL_ADMIN_SECRET)) {
                throw new IllegalArgumentException(
                        "this command uses the secret that it would remove; first put another admin token's secret into the cluster file's adminToken");
            }
            return Documents.encodeJson(changed);
        });
    }

    private static void requireNames(String kind, List<String> names, List<String> allowedNames) {
        for (String name : names) {
            if (!allowedNames.contains(name)) {
                throw new IllegalArgumentException(kind + " '" + name + "' is not one of " + allowedNames);
            }
        }
    }
}
