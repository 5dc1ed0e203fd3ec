package io.hotshard.server.admin;

/** The HTTP paths that require the admin token. Each addresses the node that receives it. */
final class AdminPaths {
    static final String STATUS = "/v1/admin/status";
    static final String DIRECTORY = "/v1/admin/directory";
    static final String STALL_EXECUTOR = "/v1/admin/stall-executor";
    static final String FORCE_VERIFICATION = "/v1/admin/force-verification";

    private AdminPaths() {}
}
